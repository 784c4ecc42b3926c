# A failover waits out the winner's restartpoint (partly open)

**Found by** an independent tester of the fixes of promotions. It came with the [fix for page images](no-page-images-after-a-promotion.md).

**How it showed.** A primary died while its replicas synced a restartpoint of 80 tables, at 200 ms a sync. The shard took no write for 53 s, or over 120 s, against 6.5 s in release 0.3.0.

**Causes.**

1. The winner looked once for a running restartpoint, and knew it only by its pauses. So it waited out one that was writing or syncing, though that was of the log's last checkpoint.
2. The primary had ended another checkpoint since the restartpoint began. The winner must adopt that one, and PostgreSQL runs one restartpoint at a time.

**Fix** of the first. Writes and syncs [count too](../decisions/promotions.md#page-images-after-a-promotion), and the winner keeps looking while it waits. With the primary's next checkpoint held back, the tester's failover takes 6.8 s.

**A wrong guess** was that this was all. As the tester staged it, the failover still took 55 s. The seats' redo points showed that its restartpoint was outdated.

**Fix** of the second. A winner that has waited for 3 s kills its PostgreSQL and starts it again, if the WAL to replay would take no longer than that at 32 MB a second. The new run has no restartpoint to finish.
With more WAL it looks again at each later try, whose wait doubles. The kill is a crash like any other, and the promotion's own conditions are unchanged.
With 80 tables and their indexes at 200 ms a sync, the next write came after 14.6 s, against 88 s before, in one run each.

**A failed attempt** took over 90 s. After a kill, PostgreSQL syncs each of its thousand files in turn, and the other seat had been killed for a promotion that ran out of time.
So a start that follows a late promotion now uses one `syncfs`, and the try after a restart gets 12 s.

**Cost.** The restart ends the winner's replica reads and empties its buffers.

**A second failed attempt** used `syncfs` after every late promotion, even one that was late for its replay. It also waits for other programs' writes. On a crowded disk, where a thousand files took 0.6 s in turn,
one was seen to take 4 s, and `TestWrongPromotionByReplayedPosition` lost its winner's second try in three runs of four. So it is used only if four syncs in a row take 5 ms or more.

**Fix** of most of the rest. Replicas [begin each restartpoint ahead](../decisions/promotions.md#beginning-it-ahead), and a planned failover takes no checkpoint.

**Still open,** and the cost of the page images. A backup, a rewind or a copy forces a checkpoint, and replicas then hurry the restartpoint that is in the way. If the primary is lost
before they are done, the winner first waits those 3 s, or up to a few times as long as its replay would take. Not to wait at all brings back the torn page that stops a shard for good.

**Tests.** `TestAPromotionWaitsForNoRestartpointThatWasBegunAhead`. `TestAPromotionDoesNotWaitOutTheRestartpointOfItsLogsLastCheckpoint`. `TestAFailoverDoesNotWaitOutACheckpointerThatIsBehind`. `TestAPromotionDoesNotWaitOutAnOutdatedRestartpoint` is expected to fail.
