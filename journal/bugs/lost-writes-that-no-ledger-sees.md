# Two kinds of lost write passed the ledger (fixed)

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

Both need a disk that loses a write, under a file system with no checksums. [The ledger](../decisions/ledger.md) found neither.

## Between two changes under one checkpoint

**How it showed.** We ran a cluster on ext4 on a loop device, inserted key 7, and put the primary key's older page back in the device's file. Once PostgreSQL and the kernel had dropped their copies,
a second insert of 7 succeeded, with no alarm then or later. A row's lock or a sequence's page can be lost in the same way, and on a replica any page can.

**Cause.** Only a page's first change after a checkpoint has an image, which shows the old LSN. The second change gives the stale page a new LSN, so no scrub can tell either.

| Option | Result |
|---|---|
| `wal_consistency_checking`, which logs an image with every record | An update and an insert under two indexes wrote 459 bytes of WAL without it, 13,366 for `btree,sequence`, and 24,244 for `all`, which row locks need. All of that crosses between zones twice. The mixed sale's p99 went from 25 to 41 ms with `btree` alone, in one run. |
| Follow each B-tree page's entries, as we do a table's pointers | An insert names only a place, which fits the older page too. To judge it takes the index's own comparison, and equal keys are sound while one row is dead. A count of entries would show the loss only at the next image, after the key was confirmed twice. Not built. |
| Compare the kernel's cache with the disk, often | When memory is short, the kernel drops a page just after it has written it. We would lose that race. |
| A library in PostgreSQL that checks each read | PostgreSQL 18 has no hook there, so it would have to replace `pread`. We run it unmodified. |
| **Keep the page in the kernel's cache until the disk is seen to have it** | Chosen. PostgreSQL then never reads the disk's version, whatever the kind of page, and on replicas too. |

Each node **pins** a page, with `mlock`, when its ledger takes a change of it. It frees the pin after the next checkpoint's scrub. A page that changes after that logs an image, which the ledger checks.
Once its pins are 128 MB more than `shared_buffers`, it doesn't wait for the checkpoint: it reads the disk, and frees each page whose last change is there. Each page has a mapping of its own, since in a larger one a fault would map and lock its neighbours too.

On the loop device the second insert now gets 23505, and the next scrub reports the lost write. The mixed sale at 3,000 requests a second took 664 µs of CPU each before, and 639 after, in one run each on four cores.
So the cost is below what that resolves: a look-up for each record, and six system calls for each page and checkpoint, for which no commit waits.

**What stays** is a limit of storage with no checksums. A page has no pin:

- Until the node has read its WAL: some milliseconds after the flush on a primary, and up to half a second on a replica. The kernel would have to write the page out and drop it in that time.
- Past 256 MB more than `shared_buffers`, or [less on a small seat](../decisions/cold-shard.md#pins-killed-two-seats-again), which a bulk write can reach, or past the node's limits on locked memory and mappings. The node logs a warning for each such checkpoint.
- Against another program that writes into the data's files, since that changes the kernel's copy too. Our first test did just that, so it now puts the old page back only if the kernel can drop its own.

**Tests.** `TestWriteThatIsLostBetweenCheckpointsIsNeverReadBack`, `TestManyPinsAreFreedOnceTheDiskHasTheirPages`.
`TestWriteThatIsLostInAPageWithNoPinIsFound` locks no page, and checks the stated limit.

## `pg_multixact`

**How it showed.** A row was locked and then updated, as happens under a foreign key. We zeroed the file that lists those transactions, and the table had both versions of the row. The scrub passed.

**Cure.** The WAL has each multixact's offset and members, and each slot is written once. So the ledger keeps a weighted sum for each stretch of slots, which is one or two for a page, and the scrub adds up the disk's.

A checkpoint does not wait for a multixact, as it does for a commit: PostgreSQL logs the record, and only then fills the slots. To trust the record's own LSN would thus raise false alarms.
The ledger dates a multixact by a later record of the same backend instead. That is the next one of its transaction or, for a vacuum, the one that freezes a row with it.

**Tests.** `TestScrubFindsALostWriteOfMultixacts`, `TestSoundDisksRaiseNoAlarm`.
