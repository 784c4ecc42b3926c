# An indexed value of several kB fits its index no longer (open)

**Found by** an independent tester of dumps and growth.

**How it shows.** Release 0.3.1, like stock PostgreSQL, stores an indexed text of 7 kB that fits a B-tree once it is compressed. Now an insert of it gets 54000. So do a load, and a move to an added shard, which names no key. Nothing is lost. `--pg-set default_toast_compression=pglz` avoids it.

**Cause.** The default compression is LZ4, which can leave such text 40% larger than pglz does. Moves and loads carry rows as text, and compress them again.

**Not fixed.** A cure is to store such a batch again with pglz.

**Test.** `TestOpenBugsOfWhatAnOldReleaseStored`, in its part "an indexed value", is expected to fail. It tries only the insert.
