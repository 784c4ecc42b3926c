# A copy kept hints of commits that the shard had lost

**Found by** an independent tester of storage and recovery.

**How it showed.** A `DELETE` committed only on a fenced primary. That seat rewound, was killed in its replay, and took a copy. When it led
again the 40 rows were gone, and a vacuum spread that to all seats.

**Cause.** A copy kept the old data's pages unless they named a transaction that had committed only in that data's log. The rewind had
erased that log, and replay had yet to overwrite the page. The list also lacked `COMMIT PREPARED` and `ROLLBACK PREPARED`, whose hints a
copy kept with no rewind at all. Mending used the same test.

**Fix.** Each hint is checked against the primary's `pg_xact`, and the seat's own log is not asked ([proof and cost](../decisions/pages.md)).

**Test.** `TestRebuiltSeatKeepsNoTraceOfALostHistory`.
