# A binary `COPY TO` sent its header in a message of its own

**Found by** an independent tester of drivers. Release 0.3.0 has it too.

**How it showed.** psycopg's `Copy.rows()` failed on a binary `COPY` of any merged query, and on one of a table if shard 0 had no matching row.

**Cause.** PostgreSQL puts the header in the first row's message, and drivers that read row by row rely on that. The router sent the same bytes, divided otherwise.

**Fix.** Both kinds of `COPY TO` write through one type, which holds the header until a row or the trailer comes. It costs nothing.

**Test.** `TestBulkWrites/binary_copy` compares the messages' sizes with stock PostgreSQL's.
