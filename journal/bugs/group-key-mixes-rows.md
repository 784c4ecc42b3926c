# A group's key was computed from different rows

**Found by** an independent tester of the fixes to merged queries. Release 0.3.0 has it, and it takes no fault.

**How it showed.** `SELECT o.price * o.qty, array_agg(k) FROM orders o GROUP BY price * qty` gave a number for the group whose key is null.

**Cause.** The router missed that the output was the key, and took each of its columns by `any_value`. That passes over nulls, so the columns came from different rows.

**Fix.** If any key is an expression, each such column comes from the group's first row, even where it is null there.

**Test.** `TestWrittenStatements/other_spellings`.
