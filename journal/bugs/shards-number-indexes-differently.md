# Shards gave one index different ids

**Who found it.** An independent tester of clients and connectors, in three forms.

**How it showed.** Unique constraints committed duplicates, sound inserts got 42601, and lookups found 3 of 10 committed rows. It took either a `DROP INDEX CONCURRENTLY` that waited or timed out
while other DDL ran, or an added shard and then a change to a partial index with `IN` on a `varchar`. Every index that was made later, on any table, was then affected.

**Cause.** Each shard took `max(id) + 1` by what it alone had, and nothing compared the results. A shard that had lost the index early forgot it, with its anchor and that one's triggers.
An added shard has another tree for the same condition, so it took two indexes for one where the others saw two.

**Fix.**

- After all DDL, the router compares what each id means on every shard (`execute/ddl/numbering.go`). If they differ for a table that the transaction has changed, it gives those indexes ids above any shard's,
  and checks the rows. If they still differ, the DDL fails. So a cause that nobody has thought of can't commit either.
- A shard forgets an index only if DDL on all shards has dropped it, or the router has seen that all have lost it. A probe of a shard that has lost it finds no rival. An equal index that follows it has its rows checked.
- Each partial index has an id of its own, so trees need not be equal on all shards.

**Clusters whose ids differ already.** Each statement of DDL warns of each such table, and `zoneproof.check_constraints` mends it. Until then the table is as wrong as before.
Mending it unasked was rejected: it may be another role's, and a duplicate in it would stop everyone's DDL. A global index that is no anchor must be built again, and lookups ask all shards meanwhile.

**Rejected.** Running such a drop as plain DDL would hold up writers and all other DDL behind one open transaction. Never reusing an id would not have helped the added shard.

**Cost.** One more round to each shard in each statement of DDL, which lists every id. Two equal partial indexes are checked twice. A router of 0.3.0 compares nothing, and leaves a dropped index's anchor in place.

**Test.** `TestShardsNumberIndexesAlike`.
