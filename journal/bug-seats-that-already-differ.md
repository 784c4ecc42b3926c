# Open: an upgrade doesn't find a seat that an earlier release left different

Under 0.1.0 or 0167ef1, a former primary could keep [an uncommitted change](bug-pages-ahead-of-a-damaged-log.md), or [the rows of an unfinished `CLUSTER`](bug-crash-leaves-a-file-for-the-next-table.md).

No check of that one disk can find this afterwards. The pages have valid checksums, and the log has long passed their LSNs. Having both replicas copy the primary at the upgrade would make the seats agree, but
if the primary is the one that differs, it would destroy the two good copies. Only a comparison of all three seats at one LSN can tell, and that is not built.

`TestSeatThatAnEarlierReleaseLeftDifferentIsFound` is expected to fail.
