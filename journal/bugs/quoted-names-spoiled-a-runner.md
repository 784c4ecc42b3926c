# `quote_all_identifiers` spoiled a new runner

**Found by** a developer who tried `shard_table` under odd settings, before release 0.3.1. No release had it.

**How it shows.** With that setting on, `shard_table` of a filled table fails: "the function zoneproof.read_for_… cannot be changed or used".

**Cause.** PostgreSQL stored the runner's `search_path` in quotes, so it seemed to have been altered.

**Fix.** `define_runner` turns the setting off.

**Test.** `TestRowsAndDefinitionsMeanTheSameOnAnotherShard`.
