# A dump drops the first line of XML documents (partly open)

**Found by** looking for [the same mistake](follow-drops-xml-declarations.md) elsewhere. `pg_dump` has it too.

**Cause.** `COPY` writes the type's output, which leaves that line out.

**Fix.** A table that holds `xml` is dumped by a query that casts it to text.

**Cost.** Such a table is read once more, before the dump takes its locks, to see that a query can give its rows.

**Still open.** Four kinds of table are still copied plainly, and the dump names each. A router gives an `oid` column or a row of over 31 MiB to no query, or may not. And planning a query of another role's table
that has an index or statistics on an expression would run that role's code as the owner. From a snapshot, as with `--live`, a router runs no query of a table that is not sharded: the first fix failed there, as an independent tester showed. A cure would have the node cast the values.

**Test.** `TestXMLMovesWhole`, whose subtest with an OID is expected to fail.
