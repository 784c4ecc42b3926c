# Two rows had the same key in the stream

**Found by** an independent tester of the change stream.

**How it showed.** A copy by key kept one of two stored rows.

**Causes.** A primary key that was added with `ONLY` to a partitioned table counted before it bound any partition. And JSON has no bounds of arrays, so the keys `{1}` and `[0:0]={1}` read the same.
So did a null of SQL's and one of `jsonb`'s inside a key.

**Fix.** A key counts once its index is valid. In an *exact* column, a value that JSON would blur comes as PostgreSQL's text, in `key` and in `after` (`decode/exact.go`).
A column becomes exact as it joins the primary key, and stays so. The table's definition in the WAL says which are, and names none until all three seats know of them.
So no stored row changes its spelling, except at a line with `rows_changed`.

**Failed attempt.** The first fix spelled every table's keys so. An independent tester of the fixes showed that a row which was inserted before the upgrade was then deleted under another key,
so a copy kept it for good. It was undone.

**Not chosen.** A copy files a row under the key in `after`, so to change `key` alone would leave rows that no delete finds. To refuse such values would stop ordinary inserts.
To change only a value that has a twin needs a hidden unique index.

**Cost.** In exact columns, those values are not what `to_jsonb` gives. An independent tester of the fix noted that the clients' contract asks for that in `after`.
The fix was kept, since such a key can't both be spelled so and tell two rows apart, and a copy would lose one. To add a key that can blur to a table with rows sets `rows_changed`.
After a rollback to 0.3.0, a copy of such a value's row needs a new snapshot.

**Still open.** A key from before the upgrade keeps its spelling, until it is dropped and added again. To change it unasked would cost each consumer of such a table a snapshot.

**Tests.** `TestAKeyCountsOnlyOnceItBindsEveryPartition`, `TestNoTwoKeysReadTheSame`, `TestAStoredKeyReadsAsItDidUntilALineSaysOtherwise` and `TestKeysBecomeExactOnceEverySeatIsUpgraded`.
`TestNoTwoKeysOfAnEarlierReleasesTableReadTheSame` is expected to fail.
