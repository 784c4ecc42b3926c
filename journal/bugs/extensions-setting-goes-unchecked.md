# A wrong value for an extension's setting fails other statements (open)

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it shows.** `SET pg_trgm.similarity_threshold = 30` succeeds. The next statement gets 22023 if its backend has loaded that library.

**Cause.** A router takes any name with a dot for the application's own, and has no shard check its value.

**Left to try.** Have a shard check, with the library loaded, each name that belongs to an installed extension.

**Test.** `TestWhatShardsDecideAlone/an_extension's_wrong_value` is expected to fail.
