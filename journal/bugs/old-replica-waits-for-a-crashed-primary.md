# A replica of 0.3.1 can't take over from an upgraded primary that is reading its data (open)

**How it shows.** During an upgrade one zone is down, and an upgraded primary with much data crashes. The shard gives 40001 until that seat has read its data. Two seats of either release alone serve meanwhile.

**Cause.** A crashed primary now offers its WAL [on the instalments' link](../decisions/wal-transfers.md), where 0.3.1 takes it only from a seat that has settled.

**Test.** `TestTheReleaseTakesOverFromAnUpgradedPrimaryThatReadsItsData` is expected to fail. With this build on every seat, its read was answered.
