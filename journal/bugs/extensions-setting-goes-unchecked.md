# A wrong value for an extension's setting failed other statements

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it shows.** `SET pg_trgm.similarity_threshold = 30` succeeds. The next statement gets 22023 if its backend has loaded that library.

**Cause.** A router takes any name with a dot for the application's own, and has no shard check its value.

**Fix.** A shard checks each setting of `pg_trgm` and `isn`, with the library loaded if the extension is installed. No other trusted extension has one that a client may set.

**Test.** `TestWhatShardsDecideAlone/an_extension's_wrong_value`.
