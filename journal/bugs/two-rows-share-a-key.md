# Two rows had the same key in the stream

**Found by** an independent tester of the change stream.

**How it showed.** A copy by key kept one of two stored rows.

**Causes.** A primary key that was added with `ONLY` to a partitioned table counted before it bound any partition. And JSON has no bounds of arrays, so the keys `{1}` and `[0:0]={1}` read the same.
So did a null of SQL's and one of `jsonb`'s inside a key.

**Fix.** A key counts once its index is valid. A key's value that JSON would blur comes as PostgreSQL's text.

That holds in `after` too, which there departs from `to_jsonb`. A copy files a row under the key in `after`, so to change `key` alone would leave rows that no delete finds. To refuse such
values would stop ordinary inserts.

**Cost.** An earlier release spells those values the old way, in the lines that it has stored or decodes. A consumer that holds such rows needs a new snapshot.

**Tests.** `TestAKeyCountsOnlyOnceItBindsEveryPartition`, `TestNoTwoKeysReadTheSame`.
