# A true vouch gave delivered changes new positions

**Found by** an independent tester of the core.

**How it showed.** With one zone down, the other two lost power, and an operator vouched. No write was lost, yet 58 of 60 delivered orders came again at higher positions, which no consumer can tell from new ones.

**Cause.** An era starts where the voters' logs end. Lines were served up to 2 s before any log was synced.

**Fix.** A consumer gets a line only once two seats have flushed it. One of those takes part in any election, so the era starts after that line. While a shard has a consumer, its logs are synced every 40 ms.

To start the era at the end of the winner's WAL would cost nothing. But after a vouch that was false, consumers would then miss changes in silence.

**Cost.** From a commit's answer to its line, the median rose from 4 to 29 ms, and the 99th percentile from 16 to 54 ms (`BenchmarkDelay`, on three cores of a busy machine).
The rate of commits stayed within that machine's noise. A first try synced every 8 ms, for a median of 13 ms, and cost about a sixth of the commits. Beside seats of an earlier release the delay may be 2 s.
With one seat down, lines also wait while the other replica fetches its log.

**Not covered.** The position of a snapshot that has only just been taken may lie past the logs. Its consumer then gets 72000, and no duplicate.

**Test.** `TestAConsumerGetsOnlyWhatTwoSeatsHaveFlushed`. The power cut itself needs root, and is in no test here.

## A winner that was still replaying

**Found by** an independent tester of the core, after that fix. A seat had stored a whole epoch's WAL, but was not yet on duty in it. It won after a true vouch, and 30 delivered lines came again at new positions.

**Cause.** Its voter's witness named a later epoch than its own, and so was ignored, since a vouch can give that number again.

**Fix.** The election's eras show whether the number means the same to both. They are unknown while release 0.2.0 has a part in the shard, and such a witness is then still ignored.

**Test.** `TestAVoterOfTheSameEraAnswersForAWinnerThatWasStillReplaying`.
