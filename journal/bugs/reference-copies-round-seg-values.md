# A reference table's copies rounded values of the type `seg`

**Found by** a developer who looked for [a move's mistake](move-rounds-seg-values.md) elsewhere, in release 0.3.0.

**How it shows.** Shard 0 stores a bound of seven digits, and the other shards one of six. The copies still compare as equal.

**Cause.** Edits travel as text, and are compared as text.

**Fix.** Before a router takes the edits, shard 0 gives such values a step's check. The write fails with 22000 if one would change.

**Cost.** PostgreSQL would store that value. A `tsquery` is not checked, since `a & (b & c)` matches just what its text does. Only comparing it with another `tsquery`, or rewriting it, can tell the copies apart.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
