# Within a block, `%TYPE` can keep a column's old type (open)

**Found by** the developer who fixed [its other forms](plans-outlive-ddl.md).

**How it shows.** A block has run a statement, and then a column's type changes. A function with a variable of that column's `%TYPE` still uses the old type until the block ends. One PostgreSQL does that only if the same connection has called the function before. Here another client's call is enough.

**Cause.** Only the backend's end, or a change of the function's own row, makes PL/pgSQL compile it again. A block can't change its backend.

**Left to try.** DDL that changes a column's type could touch the rows of such functions in `pg_proc`.

**Test.** `TestWhatOneClientLeavesToTheNext/a_type_from_before_the_block` is expected to fail.
