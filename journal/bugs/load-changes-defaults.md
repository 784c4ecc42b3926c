# A dump or a load changed defaults (partly open)

**Found by** an independent tester of the operator's tools. Release 0.3.0 has it, and so does `pg_dump`.

**How it showed.** After a `dump` and a `load`, a domain whose default was dropped had its base's. There and after `load --follow`, an `xml` default lost its declaration.

**Cause.** A new domain takes its base's default, and PostgreSQL prints an `xml` constant without its declaration.

**Fix.** A dump drops those defaults again. `load --follow` stops before it applies anything, and names the constant. Written as `'...'::text::xml`, that moves whole.

**Still open.** A dump names such a constant, and still writes it without its declaration. Only the stored tree has the bytes, and nothing says which literal of the printed text they belong to. No fix was built.

**Cost.** Two queries of the catalogs.

**Tests.** `TestAMoveKeepsTheOrderOfForeignKeysAndChangesNoConstant` and `TestADumpKeepsWhatItsTextLeavesOut`, whose subtest is expected to fail.
