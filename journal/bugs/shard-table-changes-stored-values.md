# `shard_table` changes stored values

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** Rows that leave shard 0 lose their XML declarations, and get their generated columns computed anew.

**Cause.** They travel as text, and nothing compares what was stored with what was deleted.

**Fix.** `shard_table` now sends the same lines as a step (`11_lines.sql`), with the same check on each side. While it stores them, its generated columns are plain ones, so they keep their values. A refusal would have been simpler, but PostgreSQL keeps such rows as they are.

**Cost.** It is refused for a value that no text stands for, such as the `tsquery` `a & (b & c)`. It used to change that.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
