# A consumer that resumed missed an added shard's changes

**Found by** an independent tester of the change stream.

**How it showed.** `changes --shard all --snapshot --state` was stopped while a shard joined and took writes. Run again, it printed 158 of 200 updates and deletes, with no warning.

**Cause.** A shard with no saved position began where the flags said, and so with a snapshot. The same went for one that joined while no router was in reach.

**Fix.** A shard that has joined begins at its first change. Only if that has expired does `--snapshot` apply, with a warning.

**A wrong first idea** was to count every shard past the last saved one as new. A first run that is stopped early can lack a founding shard too, whose first changes may have expired with nothing
to show it. So `streams()` now counts the founders. Through an earlier release's router, the command behaves as before.

**Test.** `TestAConsumerThatResumesGetsEveryChangeOfANewShard`.
