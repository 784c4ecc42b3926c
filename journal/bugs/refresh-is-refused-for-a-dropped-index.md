# Dynamic SQL was refused because an index was dropped

**Who found it.** An independent tester of materialized views.

**How it showed.** `REFRESH` of a view of unsharded tables got 0A000, "used a sharded table", if a sharded table's index was dropped while it ran. The end of a move drops some too.

**Cause.** The check compared a sum of the backend's counters over the indexes that existed. It still had earlier transactions' counts, so it fell when an index went.

**Fix.** Each relation's counter is compared, and only a rise counts. It costs nothing more.

**Test.** `TestCodeThatNoRouterHasRead/a_dropped_index`.
