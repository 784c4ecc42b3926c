# A starved winner kept the lead while a zone was down

**Found by** the developers, on [256 shards](../decisions/fleet-256.md).

**How it showed.** A new primary's host withheld 60% of its CPU. It led for 30 s beside a well partner, and checkouts took up to 12.8 s.

**Cause.** The move off such a machine needed all three seats, and the yield with a seat away needed more room than any survivor had.

**Fix.** It yields to a seat whose host withholds much less, and votes and acknowledges before its PostgreSQL has exited. [The decision](../decisions/starved-primaries.md) has the proof, the figures and the failed attempts.

**Cost.** A primary that would just have kept up stalls its shard a second time, for 0.3 to 0.7 s on a quiet machine.

**Tests.** `TestAStarvedLeaderYieldsToItsOnlyPartner` and its neighbours fail without the rule. `TestNoLeadMovesAmongMachinesThatAreEquallyStarved` keeps it from going too far, and `TestACondemnedPrimaryNeverWritesAgain` checks the proof on PostgreSQL.
