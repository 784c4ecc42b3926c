# A base backup could keep a torn page

**Found by** a developer, in [the proof of which pages a seat may keep](../decisions/pages.md#proofs). It was never seen.

**How it would show.** A replica writes a page while a base backup reads it. One such read in 65,535 passes its checksum. A restore mends that if the WAL has an image of the page,
but a promoted replica logged images only by its own last restartpoint, which could be older than the backup's start.

**Fix.** None was needed any more. [A later fix](no-page-images-after-a-promotion.md), which 0.4.0 has, makes a winner log images by its log's last checkpoint before any client writes.
Nobody saw that this ended the known issue too.

**Proof.** Say that a backup starts at the redo point R, and a seat reads a page after its own restartpoint S, which is no earlier.
That restartpoint has written all changes from before S, and a standby dirties no page for a hint. So a write that tears the read is of a change after S.
Take the page's first change after S. The page's LSN was then below S. If the seat that logged that change also took the checkpoint of S, PostgreSQL logged an image.
Otherwise it is a later winner, whose log has that checkpoint, so its own redo point is no earlier than S, and it logged one too. A restore replays from R, and applies an image whatever the page holds.

**Not built.** Beginning no backup before the epoch's first checkpoint would have forced a checkpoint and a restartpoint after each failover, for nothing.

**Test.** `TestAWinnerLogsPagesWholeAfterItsLogsLastCheckpoint`.
