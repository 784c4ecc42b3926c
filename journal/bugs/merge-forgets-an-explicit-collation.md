# A merge forgot that a collation was explicit

**Found by** an independent tester of clients. Release 0.3.0 has it.

**How it showed.** `min(plain COLLATE "default") < min(icu)` was compared under the second column's collation, and gave the opposite of PostgreSQL's answer.

**Cause.** The shards' results reach the final step as columns of a subquery, whose collation is always implicit.

**Fix** (`merge/collate.go`). For a part with a `COLLATE`, the router asks PostgreSQL whether that reaches its result. If so, the final step repeats it.
An independent tester of that fix found the same in the branches of `UNION` and `EXCEPT`, which now get it too.

**Test.** `TestWrittenStatements/other_spellings`.
