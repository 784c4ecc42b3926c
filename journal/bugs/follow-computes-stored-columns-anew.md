# `load --follow` computes stored generated columns anew

**Found by** an independent tester who started from public reports, in release 0.3.0.

**How it shows.** If a generated column's function was ever replaced, old rows get other values. The cut-over still says that both sides have the same rows.

**Cause.** Both the copy and the comparison leave such columns out.

**Fix.** The comparison covers every stored column. If only generated ones differ, the cut-over names the table and stops. The operator updates those rows, drops the expression, or gives `--accept-values`.
That flag is needed since a built-in function may itself differ between PostgreSQL's releases.

The stored value can't be carried: PostgreSQL takes none for such a column, and can't make a filled column generated without computing it.

The same goes for a value that its own text doesn't give back, such as a `seg` of seven digits, which no comparison of texts can see. So the source is asked for those, in `tsquery` and in every base type that is not built in.

**Cost.** A comparison hashes such a table's rows twice, and reads the source once more for each column of such a type. A dump still has no generated values, as `pg_dump`'s has none.

**Test.** `TestValuesThatNoClientCanCarryStopACutOver`.
