# `load --follow` drops the first line of XML documents (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** Each document loses its `<?xml ...?>` line, and the comparison passes.

**Cause.** Both the copy and the comparison use the type's output, which leaves that line out.

**Left to try.** Carry and compare such values by a cast to text.

**Test.** `TestBothSidesAnswerAlikeAfterACutOver/follow-drops-xml-declarations` is expected to fail.
