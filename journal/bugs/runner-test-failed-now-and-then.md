# A test of runners failed now and then

**Found by** a developer's run of the tests.

**How it showed.** `TestTablesOfSeveralOwners/runners` called a [runner](../decisions/whose-rights.md) by name, and got 42883 where it wanted 42501.

**Cause.** The name has its owner's OID, which is another on an added shard. The call used no table, so it could run on any shard.

**Fix.** The test's call reads an unsharded table, and so runs on shard 0.

**Cost.** None.

An independent reviewer found that the test was wrong and hid no bug: eight such calls were all refused, with one code or the other, and each shard names its runners by its own OIDs.
