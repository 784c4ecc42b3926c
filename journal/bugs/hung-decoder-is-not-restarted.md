# A hung logical walsender is not restarted (open)

**Found by** reading, during the fix for hung relays of WAL.

**How it shows.** If the walsender that decodes a seat's changes hangs, that seat's change log stands still. Writes can then be slowed, as for any decoding that lags. This was not staged.

**Cause.** A replica judges its relay of WAL by its progress, but nothing judges the decoder so.

**Not fixed.** A cure is to restart a decoder that makes no progress. It must be told apart from one that is [busy with a large transaction](import-with-a-handler-stalls-the-stream.md).

**Test.** None yet.
