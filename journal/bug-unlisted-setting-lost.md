# A custom setting that dynamic SQL made was silently lost

**Cause.** PostgreSQL can't list custom settings, so the router asked only for names that it had seen somewhere.

**Fix.** The shard reads the size of its memory for settings before and after the statement, and the router refuses growth that the statement's open changes don't explain. Loading an extension grows it too, so all are loaded first.

**What remains.** The open changes are allowed for only roughly, since a long old value may or may not be freed. We allow the larger amount, or real code that passes a signed token by `EXECUTE` would be refused.
A hidden setting can get by in a statement that also openly replaces a long value.

**Test.** `TestWhatCodeMayDoAndSee/unlisted_settings`.
