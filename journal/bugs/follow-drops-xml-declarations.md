# `load --follow` drops the first line of XML documents

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** Each document loses its `<?xml ...?>` line, and the comparison passes.

**Cause.** Both the copy and the comparison use the type's output, which leaves that line out.

**Fix.** The copy and the comparison cast each `xml` to text, within domains, arrays and composite types too.

The stream has only the output, in binary format as well. So the follower reads each new row that holds `xml` from the source, once its transaction shows, and takes it if its output is the stream's. Otherwise the row has
changed again, and that change replaces it later. While it catches up with a comparison's snapshot, it reads from that snapshot. In a table with no key, all rows with the same output are written again.

**Cost.** One query of the source for each such table in a batch. With no key, that and an insert's delete may each read the whole table.

**Test.** `TestXMLMovesWhole`.
