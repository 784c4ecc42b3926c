# A door went on trusting a replaced authority

**Found by** an independent tester of upgrades and access, who saw a door keep working after the authority was replaced.

**Cause.** `reissue` knows no door, and the manual's steps left them out. The old authority vouches for the new, so the door verified the routers as before, and would have taken a leaked router's key too.
Nor could a door be renewed in time: `door init` took only the cluster's own authority, and left the voucher out of its certificate.

**Fix.** `door init --authority` writes a folder that trusts only the new one, and whose certificate passes with clients of either. The manual and `reissue` give that step, and a door that has missed it logs a warning.
A door could have adopted the new authority by itself, but its own certificate must be replaced anyway.

**Test.** `TestADoorOfTheNewAuthorityServesAllClientsAndTrustsNoOldKey`.
