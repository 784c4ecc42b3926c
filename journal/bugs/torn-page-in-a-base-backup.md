# A base backup could keep a torn page

**Found by** a developer, in [the proof of which pages a seat may keep](../decisions/pages.md#proofs). It was never seen.

**How it would show.** A replica writes a page while a base backup reads it. One such read in 65,535 passes its checksum. A restore mends that if the WAL has an image of the page,
but a promoted replica logged images only by its own last restartpoint, which could be older than the backup's start.

**A first proof** said that no fix was needed, since [a winner now logs images](no-page-images-after-a-promotion.md) by its log's last checkpoint. A second reader found that it holds but for one case.
A standby that takes no session is promoted first, and [begins a checkpoint just afterwards](../decisions/promotions.md#page-images-after-a-promotion). What PostgreSQL itself changes in between may have no image.

**Fix.** Before it asks for a leg, a primary sees to it that it has ended a checkpoint in its own epoch. The replica reads no page until it has made that restartpoint, as for a copy.

**Proof.** Say that a backup starts at the redo point R, and a seat reads a page after its own restartpoint S, which is no earlier.
That restartpoint has written all changes from before S, and a standby dirties no page for a hint. So a write that tears the read is of a change after S.
A leg ends with its epoch, so the primary that took the checkpoint of S logged the page's first such change, with an image. A restore replays from R, and applies an image whatever the page holds.

**Cost.** A base backup that begins or goes on soon after a failover forces a checkpoint and a restartpoint. Release 0.4.0 does neither.

**Tests.** `TestABaseBackupReadsNoPageBeforeItsEpochsFirstCheckpoint`, `TestAWinnerLogsPagesWholeAfterItsLogsLastCheckpoint`.
