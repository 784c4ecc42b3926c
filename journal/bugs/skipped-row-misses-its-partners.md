# A row that a trigger skipped never met its other partners

**Found by** the developers, who took it for a limit.

**How it showed.** `UPDATE ... FROM` joined each row with several of other shards, and a `BEFORE` trigger took only some of their values. PostgreSQL tries each partner until one passes. Here the row stayed as it was, unless the last one did.

**Cause.** The write that follows the search had one set of values for each row.

**Fix.** If the table may have such a trigger, the write joins each row with the numbers of its partners, and looks the values up by both.

**Cost.** It tests each row as often as any row has partners. An independent tester of the fix found that 5,000 rows took over 15 s if one had 5,000 partners. So it now makes at most 500,000 spare tests, and a row with very many more partners than the others still misses its last ones. That has no test.

**Test.** `TestWhatShardsDecideAlone/a_skipped_partner`.
