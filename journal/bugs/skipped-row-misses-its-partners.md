# A row that a trigger skips never met its other partners

**Found by** the developers, who took it for a limit.

**How it showed.** `UPDATE ... FROM` joins each row with several of other shards, and a `BEFORE` trigger takes only some of their values. PostgreSQL tries each partner until one passes. Here the row stayed as it was, unless the last one did. A batch with such a join had the same fault.

**Cause.** The write that follows the search had one set of values for each row.

**A failed fix.** The write joined each row with the numbers of its partners, and looked the values up by both. That gave the right rows, but tested each as often as any had partners. An independent tester found that 5,000 rows took over 15 s and not 0.7 s, under any `BEFORE` trigger, if one had 5,000 partners. It was undone.

**Fix.** If such a trigger fires and a row has several partners, the write joins the table with the pairs themselves. That is quick only as a hash join. So the pairs are written in a form that PostgreSQL takes for a thousand times as many, which makes a nested loop look dearer even if it expects one row of the table.
An independent tester of the fix found that it missed `suppress_redundant_updates_trigger`, since a built-in function is no hook. The catalog's `suppresses` now marks such a table, once the shards' SQL has been upgraded.

**Cost.** The trigger runs as often as in PostgreSQL. With `enable_hashjoin` off, the time can grow with the square of the rows. A `nextval` in `SET` still draws once for each row, not for each partner.

**Test.** `TestWhatShardsDecideAlone/a_skipped_partner`, which has that tester's case under misleading statistics.
