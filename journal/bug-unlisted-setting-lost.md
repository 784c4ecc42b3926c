# A custom setting that dynamic SQL made was silently lost (partly open)

**Cause.** PostgreSQL can't list custom settings, so the router asked only for names that it had seen somewhere.

**Fix.** The shard reads the size of its memory for settings before and after the statement, and the router refuses growth that the statement's open changes don't explain. Loading an extension grows it too, so all are loaded first.

**Open.** The open changes are allowed for only roughly, since a long old value may or may not be freed. We allow the larger amount, or real code that passes a signed token by `EXECUTE` would be refused.
A hidden setting can get by in a statement whose code may also openly replace a long value, even if it doesn't. Setting the same value again takes memory and leaving it alone takes none, and the router can't tell which happened.

**Tests.** `TestWhatCodeMayDoAndSee/unlisted_settings`, and `/a_setting_in_hiding`, which is expected to fail.
