# Failures and hangs that did not repeat (open)

**Found by** developers' runs of tests, sales and loads, once or a few times each. None left its logs. These tries ran on four cores of a machine whose load was 35 to 100.

## Tests

| Test | Runs | Failures |
|---|---|---|
| `TestSmallRunFillsItsRowsAndLeavesNothing` | 8 | 0 |
| `TestOneRefusingShardDoesNotStopTheOthers`, `TestAPreparedPartCostsTheStreamNoWAL`, `TestPrimaryDiesInALargeTransaction` | 7 each | 0 |
| `TestCorruptPageIsMendedFromAPeer`, `TestWipedSeatJoinsUnderWritesThatOutrunTheKeptWAL`, `TestShardWhoseSeatsAreAllStaleGoesOnAndSaysSo` | 7 each | 0 |

So few runs rule out only a frequent failure.

The first once got an EOF from a router. The benchmark's own process carries the links between zones, and pausing it for 0.9 s cut the routers off and failed the run with 40001.
A client that is between two statements [sees a cut as an EOF](reboot-cuts-off-a-router.md). That cause is likely, not proved.
The test was changed to ignore silence where it measures no fault. That was undone, since it would no longer have caught a false suspicion.

The EOF in the audit's `damaged-page` fault was not tried again.

## A statement with no answer for 10 s

`dev restores --seed 4107` had none in 41,843 requests and 27 failovers. Nor had a sale of 340,000 attempts, in which a shard lost its quorum nine times for 7.5 to 13 s, by pauses, kills and a cut.

A router holds a request for up to 9 s, and the sale's checker allows 10 s for that and the statement's own work. The vouch in `dev restores` takes about 7 s. A slower one would leave a held statement one second, which fits that no node logged a long one. This is a guess.

[A node's scheduler](scheduler-costs-the-square-of-its-waiters.md) has since been found to cause such waits, and routers now [log what each waited for](../decisions/every-queue.md).

## A load that costs its primary the lead

Three loads of twelve `COPY`s and a `VACUUM FREEZE`, of 0.4 to 0.9 GB, ran beside 12 to 40 busy loops. None had an error or a failover. Loads of 10 GB were not tried again.
