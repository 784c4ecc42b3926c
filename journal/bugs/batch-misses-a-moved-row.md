# A batch missed a row that had moved since its search

**Found by** an independent tester of moves.

**How it showed.** `DELETE ... WHERE ctid IN (SELECT ... LIMIT 1000)` gave `DELETE 0` with an old row left. `FOR UPDATE SKIP LOCKED` across shards
passed over the only free seat. In both, the row's key had moved to another shard during the search.

**Cause.** The later steps named the row by its address, and were routed by the newer map, so no shard refused them.

**Fix.** A change whose picked rows have no lock is routed by the map from before its search, and names every hash. A shard that has had a step since
refuses it, and the statement starts over. `SKIP LOCKED` checks the rows that it has missed whenever the map has changed, and searches again if one is gone.

To route its locks by the old map too would have been simpler. But a statement that has locked rows can't start over, so a queue would get 40001 throughout a split.

**A failed attempt.** The map was first lost whenever the statement was planned again, and the purge stayed wrong.

**Cost.** An unlocked purge whose search takes longer than the time between steps gets 40001 after 10 s. Add `FOR UPDATE` to its subquery.

**Test.** `TestAStatementKeepsToOneView`.
