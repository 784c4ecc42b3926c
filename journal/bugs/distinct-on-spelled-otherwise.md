# `DISTINCT ON` kept every row if `ORDER BY` spelled it otherwise

**Found by** an independent tester of clients. Release 0.3.0 has it, and it takes no fault.

**How it showed.** `SELECT DISTINCT ON (buyer) * FROM orders o ORDER BY o.buyer, o.id` gave all 60 orders across shards, and not 3. A `DELETE` that picked its rows so deleted all 60.

**Cause.** The router compared syntax trees. It took the second spelling for another column, and so told rows apart by every key of `ORDER BY`.

**Fix** (`merge/spellings.go`). Unless both lists begin with the very same items, the router asks PostgreSQL which of them are equal.
It does so too for a volatile item of `ORDER BY`, since `SELECT *, random() ... ORDER BY random()` drew twice.

**Cost.** A round trip for each such pair, when the query is first compiled.

**Test.** `TestWrittenStatements/other_spellings`.
