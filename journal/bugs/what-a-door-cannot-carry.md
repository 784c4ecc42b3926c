# A door loses some outcomes and sessions with their router (open)

**Found by** the developer of the door.

**How it shows.** A router is lost just after a commit across shards. The client gets 08007, though the shards have the outcome. A session that has an advisory lock or a `WITH HOLD` cursor is closed, and does not move. No answer is false.

**Cause.** The deciding shard forgets a decision once every part is finished, so another router has nobody to ask. A held cursor's rows are on its router's disk, and an advisory lock belongs to its router's stream.

**Not fixed.** No fix was tried. A bookmark would have to name the commit, and the deciding shard keep or search for its decision. A lock would have to outlive its router, and so keep others waiting after each crash.

One run of `dev chaos --door` [gave up 61 checkouts](../decisions/promise-checks.md). That has been neither traced nor run again.

**Tests.** `a lost commit across shards` and `a held cursor`, in `TestSessionsMove`, are expected to fail.
