# A dump and a move left out an extension's rows

**Found by** an independent tester of the operator's tools, in 0.4.0.

**How it showed.** An extension keeps its users' rows in a table of its own, as job queues and PostGIS do. `dump` succeeded without them, where `pg_dump` has them.
`load --follow` left them behind, and said that both sides had the same rows.

**Cause.** Both left out every member of an extension, and neither read `pg_extension.extconfig`.

**Fix.** A dump copies the rows that the extension's condition picks, as `pg_dump` does. It passes over such a table only if it has none and the role can't write it, since a load could not even begin to fill that.
A move stops and names the table if it has such a row. It looks at the start, before the cut-over, and again once the source is shut.

**Not chosen.** To follow such a table would take a publication and a shutter on it, which only the extension's owner can add.

**Cost.** A source with such rows must move by a dump. A dump fails, as `pg_dump` does, if it can't read such a table.

**Tests.** `an extension's rows` in `TestADumpGivesNobodyMoreThanItsSourceDid`, and `TestNoMoveLeavesAnExtensionsRowsBehind`.
