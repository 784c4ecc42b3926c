# A comment inside NOT IN was a syntax error

**Found by** an independent tester of clients, in release 0.4.0.

**How it showed.** A comment between the words of `NOT IN`, `NULLS LAST`, `WITH TIME ZONE` and the like gave 42601. A function with one counted as dynamic SQL.

**Cause.** The parser's scanner returns comments as tokens, and its look at the next word doesn't skip them.

**Fix.** Comments beside a word are blanked before any parse (`WithoutComments`), also in the node's reading of maintenance and in a load's script.
One between two strings stays, since PostgreSQL would reject what blanks would join. An error's position is counted in the text as it was sent.

**Cost.** One more pass over a text that has a comment.

**Tests.** `TestACommentMayPartAnyTwoWords`, `TestACommentMovesNoError`.
