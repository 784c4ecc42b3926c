# A binary range of composites kept its shard's OIDs

**Found by** an independent tester of drivers. Release 0.3.0 has it too.

**How it showed.** asyncpg raised `OutdatedSchemaCacheError` for such a range from an added shard.

**Cause.** The router gives clients shard 0's OIDs inside arrays, composites and domains. It didn't look into ranges or multiranges, the only other types that hold values.

**Fix.** It looks into those too. Listing the users' types takes one more lookup for each.

**Test.** `TestUsersTypesKeepTheirOIDs/inside_a_range`.
