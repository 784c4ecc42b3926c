# A dump drops the first line of XML documents

**What remains is a [stated limit](../../docs/moving.md#as-with-pg_dump).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** looking for [the same mistake](follow-drops-xml-declarations.md) elsewhere. `pg_dump` has it too.

**Cause.** `COPY` writes the type's output, which leaves that line out.

**Fix.** A table that holds `xml` is dumped by a query that casts it to text. A router lets a dump's query give plain `oid` columns, and read an unsharded table from its snapshot. The first fix failed on the latter, as an independent tester showed.

Later fixes took in rows of any size, domains over `oid`, and tables whose policies read other tables. Under forced row security, such a policy had even failed the dump. With `row_security` off, a router now plans a `COPY` of a query of one table without that table's policies.

**Cost.** Once the shards are upgraded, a router of an earlier release refuses some of those queries, and the dump fails.
Before that, such a table is read once more, and is copied plainly if it has row security, an `oid` or a row of over 31 MiB.

**Still open.** Another role's table is copied plainly if its indexes or statistics call a user's function, and the dump names it. Planning any query of it would run that code as the role that dumps.
`COPY` of a table has no other way: its binary format drops the line too. `SET ROLE` can be undone by the code, and a session of that role would not share the dump's snapshot.

**Test.** `TestXMLMovesWhole`, whose subtest under another role's code checks the stated limit.
An independent reviewer found it stricter than before the fixes: the earlier expected failure is now a check, which failed when tables with an `oid` were copied plainly.
