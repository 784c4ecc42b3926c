# Two rows had the same key in the stream

**Found by** an independent tester of the change stream.

**How it showed.** A copy by key kept one of two stored rows.

**Causes.** A primary key that was added with `ONLY` to a partitioned table counted before it bound any partition. And JSON has no bounds of arrays, so the keys `{1}` and `[0:0]={1}` read the same.
So did a null of SQL's and one of `jsonb`'s inside a key.

**Fix.** A key counts once its index is valid.

**Still open.** Keys that differ only in an array's bounds, or in the kind of a nested null, read the same.

**Failed attempt.** Such values came as PostgreSQL's text, in `key` and in `after`. An independent tester of the fixes showed that a row which was inserted before the upgrade was then deleted under another key,
so a copy kept it for good. That hit every such row, where the bug needs two that differ in nothing else. And `after` was no longer what `to_jsonb` gives, as clients are promised. It was undone.

**Second failed attempt.** Only keys that were made after the upgrade were spelled so. Another tester showed that an added shard makes every key anew, and so spelled an old table's otherwise than the other shards.
A copy kept 13 of 40 deleted rows. A rollback changed the spelling too, with no line that said so, and `after` again broke the promise. It was undone.

**Not chosen.** A copy files a row under the key in `after`, so to change `key` alone would leave rows that no delete finds. To refuse such values would stop ordinary inserts.
A cure needs a further field in the lines, which consumers would have to adopt.

**Tests.** `TestAKeyCountsOnlyOnceItBindsEveryPartition` and `TestAKeyIsSpelledAsToJSONBGivesIt`. `TestNoTwoKeysReadTheSame` is expected to fail.
