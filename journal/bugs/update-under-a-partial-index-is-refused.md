# Harmless updates under a partial unique index were refused

**Who found it.** An independent tester of [the fix for swaps](swap-under-partial-indexes.md). No release had it.

**How it showed.** No row entered or left the index. Yet an update got 0A000 if the condition read `jsonb`, 54000 if it read 150 MB of old text, and 22P05 if an old `json` value had `\u0000`.

**Cause.** Every old row went to the router as JSON, and counted among the statement's keys. Where JSON might have changed a value, the row was taken to have been in the index.

**Fix.** Old rows go as text, which keeps every value. A shard reports none above 8 KiB, and 256 KiB in a request. Only a swap that is proved is refused.

**Cost.** Some swaps passed, as in 0.3.0, until [a later fix](unseen-swap-under-partial-indexes.md) replaced this one.

**Test.** `passed keys`, in `TestSpanningConstraints`.
