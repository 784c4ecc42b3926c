# A seat that could not be promoted won every election

**Found by** an independent tester of the core.

**How it showed.** With one flipped bit in the old primary's WAL, a reboot of all machines left the shard refusing writes for good. Both replicas had that WAL intact.

**Cause.** The seat had the most WAL, so it alone could win, and nothing acted on its failures.

**Fix.** After two, it [gives its peers the WAL that they lack](../decisions/promotions.md), whatever made it fail. If that WAL is what is damaged, it counts as empty.
Also, only exits within 10 s of a start used to lead to a copy, so a long replay that failed was repeated for ever. Now any exit counts that comes before the standby has asked for WAL.

**Cost.** The shard waits for two failed promotions. There is a new protocol, which earlier releases refuse.

**Still open** with the third seat down, if the other has diverged. That one would have to rewind or copy, and both need a source whose PostgreSQL runs, which the winner's doesn't. Nothing is lost, and the shard serves once the third seat is back.
`TestAWinnerThatCannotBePromotedMakesWayForAPeerThatHasDiverged` is expected to fail.

**Tests.** `TestAShardOutlivesAWinnerThatCannotBePromoted`, `TestAWinnerThatCannotBePromotedHandsOnEpochsThatItsPeerHasMissed` and `TestAWinnerThatCannotLeadMakesWay`.
