# A batch under `SKIP LOCKED` sold at a price that its condition excluded

**Found by** an independent tester of SQL, in release 0.3.0.

**How it showed.** An `UPDATE` took a seat only if its event cost at most 10, and stored that event's price. Beside changes of the price, nearly half were sold for 500.

**Cause.** The last step may read other tables with its own snapshot, since any row that the search has missed might have been locked. That excuses missing rows, but not picked rows whose condition no longer holds.

**Fix.** The last step tests each picked row again by the conditions that read a table. If one fails, the statement gets 40001. Tables that are read both in the subquery's outputs and outside it would still take two snapshots, and that is refused.

The tester proposed to have the search compute everything, as it does without `SKIP LOCKED`. But that search can't skip, and takes fewer forms than the manual allows here.

Our first fix also repeated `random() < (SELECT ...)`, which then gave 40001 for ever. An independent tester of that fix found it. A condition that calls a volatile function is not tested again.

**Cost.** Those conditions are evaluated twice, and a race gives 40001 where PostgreSQL gives the row.

**Test.** `TestAStatementOfSeveralStepsReadsAtOneMoment/beside_a_changing_price`.
