# A replica of 0.3.1 couldn't take over from an upgraded primary that was reading its data

**How it showed.** During an upgrade one zone was down, and an upgraded primary with much data crashed. The shard gave 40001 until that seat had read its data. No release had this bug.

**Cause.** A crashed primary of 0.3.1 sends up to 64 MB at once on `zoneproof-bequest/1`, from the start of the replica's last segment. Its successor offered WAL only [on the instalments' link](../decisions/wal-transfers.md), where 0.3.1 takes it only from a seat that has settled.

**Fix.** A heartbeat says `Transfers`. A peer without it gets the bytes that 0.3.1 would have sent, once the giver has verified their records. No rule changes.

| Not taken | Why |
|---|---|
| A bequest for every peer | It would keep the second protocol for good |
| Try one link, and then the other | An old peer stays undecided for 1.5 s, which is all the time that an offer has |

**A second bug** showed once the test left the replica's log at a switch of segments. A transfer begins with that log's last page, which is then blank, so it could be neither read nor verified. That stopped a crashed primary's transfer between any two seats.
0.3.1 verified no bequest, and had the bug only in its gifts and instalments. The scan now begins with the next segment, which must continue no record. A blank page tells no two logs apart, but [their eras and epochs do](../decisions/gifts.md#proof).
No early transfer is sent there, as before: the taker may lack the blank pages, and a difference would restart its PostgreSQL within a failover.

**Tests.** `TestTheReleaseTakesOverFromAnUpgradedPrimaryThatReadsItsData`, `TestThePreviousReleaseIsGivenOnlyWholeRecordsThatItLacks` and `TestALogThatEndsWithASwitchOfSegmentsIsContinued`.
