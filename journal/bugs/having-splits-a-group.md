# A `HAVING` that the router repeated in `WHERE` split a group

**Found by** an independent review of the known wrong answers.

**How it showed.** With a composite key, `GROUP BY cost HAVING cost *= ROW(1.0)::price` counted one row of a group that had `1.0` and `1.00`. PostgreSQL gives the whole group, or none.

**Cause.** The router [repeats such conditions in `WHERE`](having-does-not-guard.md), and took every key with no collation for one whose equal values nothing can tell apart.

**Fix.** Only built-in types are taken for that. A condition on any other key is repeated only if it compares the key with a literal or a parameter.

**Left alone.** A function of a `numeric` key can still split its group. PostgreSQL 18 did the same with `HAVING ROW(amount)::price *= ...`, so a first attempt that looked for those operators was dropped.

**Test.** `errors of merges`, in `TestWrittenStatements`.
