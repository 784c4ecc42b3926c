# A merge rounds `seg` values (open)

**Found by** an independent tester of clients. Release 0.3.0 has it.

**How it shows.** Across shards, `count(DISTINCT s)` counts `1.000001` and `1.000002` as one value. Sorting and grouping round them too.

**Cause.** The type has no binary form, so its values go from the shards to the final step as text, which has six digits.

**No fix was tried.** To refuse the type would end queries that are right today. Each shard could instead test that a value equals its text, and refuse only then.

**Test.** `TestWrittenStatements/values_that_print_alike` is expected to fail.
