# A dump or a load changed defaults

**What remains is a [stated limit](../../docs/moving.md#as-with-pg_dump).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of the operator's tools. Release 0.3.0 has it, and so does `pg_dump`.

**How it showed.** After a `dump` and a `load`, a domain whose default was dropped had its base's. There and after `load --follow`, an `xml` default lost its declaration.

**Cause.** A new domain takes its base's default, and PostgreSQL prints an `xml` constant without its declaration.

**Fix.** A dump drops those defaults again. It takes each `xml` constant's bytes from the stored tree, and puts them in place of the literal that they print as, in the statements of that object (`move/constants.go`).
`load --follow` stops before it applies anything, and names the constant. Written as `'...'::text::xml`, that moves whole.

**Still open.** A dump names the object, and loses the declaration, in two cases. Two of its constants differ only in that, and are not two columns' defaults: nothing says which literal is which. Or the constant is an array or a row, for which no fix was built.

**Cost.** Two queries of the catalogs, and one for each such constant.

**Tests.** `TestAMoveKeepsTheOrderOfForeignKeysAndChangesNoConstant` and `TestADumpKeepsWhatItsTextLeavesOut`, whose subtests check the stated limit.
