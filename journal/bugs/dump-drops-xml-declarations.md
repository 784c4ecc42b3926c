# A dump drops the first line of XML documents (partly open)

**Found by** looking for [the same mistake](follow-drops-xml-declarations.md) elsewhere. `pg_dump` has it too.

**Cause.** `COPY` writes the type's output, which leaves that line out.

**Fix.** A table that holds `xml` is dumped by a query that casts it to text. A router lets a dump's query give plain `oid` columns, and read an unsharded table from its snapshot. The first fix failed on the latter, as an independent tester showed.

**Cost.** Such a table is read once more, before the dump takes its locks, to see that a query can give its rows. Once the shards are upgraded, a router of an earlier release refuses those two queries, and the dump fails.

**Still open.** A few tables are still copied plainly, and the dump names each. A router gives no query a row of over 31 MiB, or an `oid` inside another type. And planning a query of another role's table would run any code in its indexes or statistics as the owner.
`COPY` of a table has no other way: its binary format drops the line too.

**Test.** `TestXMLMovesWhole`, whose subtest under another role's code is expected to fail.
