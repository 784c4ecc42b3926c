# Two rows had the same key in the stream

**Found by** an independent tester of the change stream.

**How it showed.** A copy by key kept one of two stored rows.

**Causes.** A primary key that was added with `ONLY` to a partitioned table counted before it bound any partition. And JSON has no bounds of arrays, so the keys `{1}` and `[0:0]={1}` read the same.
So did a null of SQL's and one of `jsonb`'s inside a key.

**Fix.** A key counts once its index is valid.

If a primary key has an array or a row, the trigger that bounds a row's size also requires that the key comes back from its JSON as it was. Otherwise the write gets 0A000.
That refuses bounds other than 1, a JSON null as an element or a field, and a JSON array as an element. Only rows whose text shows bounds, and keys that hold `jsonb`, make the round trip, so a user's cast to `json` seldom matters.

**Still open.** A row that was stored before its table had the key, or before the upgrade, is not checked, and may read as another. It can be deleted or given a plain key, but not otherwise updated.

| Cure | Why not |
|---|---|
| Refuse the key while there is such a row | A dump adds keys after rows, so one that an earlier release wrote would no longer load. And a migration can't refuse a key that is there |
| Refuse it only if two rows read the same | The plain twin can be inserted later. To refuse that, each write would have to search the table for an odd one |
| Refuse a snapshot that meets such a row | One stored row would stop every table's consumers, which is promised not to happen. One that has its snapshot would still be misled |
| Give `rows_changed` in the place of its line | The new snapshot has both rows under one key again |

**Failed attempt.** Such values came as PostgreSQL's text, in `key` and in `after`. An independent tester of the fixes showed that a row which was inserted before the upgrade was then deleted under another key,
so a copy kept it for good. That hit every such row, where the bug needs two that differ in nothing else. And `after` was no longer what `to_jsonb` gives, as clients are promised. It was undone.

**Second failed attempt.** Only keys that were made after the upgrade were spelled so. Another tester showed that an added shard makes every key anew, and so spelled an old table's otherwise than the other shards.
A copy kept 13 of 40 deleted rows. A rollback changed the spelling too, with no line that said so, and `after` again broke the promise. It was undone.

**Not chosen.** A copy files a row under the key in `after`, so to change `key` alone would leave rows that no delete finds. A further field in the lines would have to be adopted by every consumer.

**Tests.** `TestAKeyCountsOnlyOnceItBindsEveryPartition`, `TestAKeyIsSpelledAsToJSONBGivesIt`, `TestNoTwoKeysReadTheSame` and `TestAMigratedTableRefusesAKeyThatWouldReadAsAnother`.
`TestRowsFromBeforeTheirKeyReadApart` is expected to fail.
