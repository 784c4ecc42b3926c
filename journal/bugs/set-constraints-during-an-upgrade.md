# `SET CONSTRAINTS` by name failed during an upgrade

**Who found it.** An independent tester of [the fix for those names](set-constraints-names-another-key.md). No release had it.

**How it showed.** Through a new router, a transaction that had deferred a foreign key by name got 42883 at its first write, for about a second of an upgrade from 0.3.0.

**Cause.** The router called a function that a shard gets only when it migrates.

**Fix.** It first asks that shard whether it has the function. If not, it compares names as 0.3.0 did, and caches nothing.

**Cost.** Until then, each such transaction takes one more query for each name, and the earlier bug remains.

**Since.** Every shard that a router can reach now has the function, so that question and its test are gone.
