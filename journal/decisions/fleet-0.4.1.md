# 256 shards, after the work on starved machines and overload

**The questions that only many machines can answer.** At 300,000 requests a second on 256 shards, is the longest checkout through a zone's loss now under 2 s? [It was 12.8 s](fleet-256.md).
How long do single attempts wait, and what is the highest rate that holds? The causes then were hosts that withheld CPU unevenly, and pools that a few slow shards of 256 filled. One machine has neither.

Fleets differ more than builds do, so 0.4.0 sells on the same machines. Eight small machines rehearse the scripts first.
