# Within a block, `%TYPE` could keep a column's old type

**Found by** the developer who fixed [its other forms](plans-outlive-ddl.md).

**How it shows.** A block has run a statement, and then a column's type changes. A function with a variable of that column's `%TYPE` still uses the old type until the block ends. One PostgreSQL does that only if the same connection has called the function before. Here another client's call is enough.

**Cause.** Only the backend's end, or a change of the function's own row, makes PL/pgSQL compile it again. A block can't change its backend.

**Fix.** DDL that changes a column gives a new row in `pg_proc` to each function that names its table and its `%TYPE`. Every backend then compiles that again.
That alone missed another session's DDL, since a block hears of it only as it takes a new lock. The node now takes one when a block meets a newer catalog.

**Cost.** Such DDL counts as DDL on a function, so it can give 40001 to other sessions' open blocks.

**Test.** `TestWhatOneClientLeavesToTheNext/a_type_from_before_the_block`.
