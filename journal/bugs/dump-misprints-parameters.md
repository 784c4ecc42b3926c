# A dumped function means something else

**Found by** looking for [an added shard's mistake](added-shard-has-another-function-body.md) elsewhere. `pg_dump` has it too.

**How it showed.** After a restore, a function with a SQL-standard body that is named like its table compared a column with itself.

**Cause.** PostgreSQL prints those parameters by names that read back otherwise. A wrong guess was that a leading `OUT` parameter does harm too: the names after it are printed wrongly, but read back in the same way.

**Fix.** A dump takes such a body as the shards keep it for routers, with numbers. `load --follow` can't get that from its source, so it names the function and stops. A load of `pg_dump`'s text can't tell.

**Test.** `TestADumpKeepsWhatParametersMean` and `TestDefinitionsKeepTheirMeaning`.
