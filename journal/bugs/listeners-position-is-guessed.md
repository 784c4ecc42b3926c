# A listener's position is guessed

**Found by** an independent tester of clients and notifications, and one of storage, in release 0.4.0.

**How it showed.** In four ways:

1. A client runs `LISTEN` and then reads. It neither sees a transaction that was committing meanwhile, nor gets its notification.
2. A listener behind a door is in a block while a shard joins and notifies. A seat of that shard restarts, and the session moves. It never gets that notification, and stays open.
3. A listener behind a door adds a channel under `COMMIT AND CHAIN`, and then moves. It gets that channel's notifications from before its `LISTEN`.
4. One seat is cut off while the other two restart. Every listener is closed with 72000, though the notifications are on disk.

**Cause.** In the same order:

1. The primary answered with its durable position. PostgreSQL shows a commit to queries only after its record is there.
2. A door has no position for the new shard, so the next router asked for all since its founding. The seat took that for the oldest position that it could serve, which the restart had raised.
3. A bookmark had the channels' names, but not where each began.
4. A log that opened forgot its notifications, in case release 0.3.1 had written it. The seat that kept running caught up from such a log, and forgot them too.

**Fix.**

1. The primary gives that position only once every transaction that had notified by then has ended, or a snapshot has every commit in the WAL up to there. The first is read from `pg_locks`, and is nearly always so at once.
   The second tells a transaction that stays open from one that is committing, and reads only the WAL that the decoder has yet to pass.
2. The request now stands for the position of the shard's join, which `zoneproof.joins` already had. A seat that lacks anything after that refuses it, as it would any other.
3. A bookmark has the starts of the channels that are ahead of the session's positions. Those of one commit share an entry.
4. The log's floor is on disk before any block that passes a gap. Its file is named as a last segment with no whole block, which every earlier release deletes when it opens the log. So a rollback voids it.

A router also asks again if a vouch comes while it asks, since it would not know the position's era.

**A first fix waited for the decoder** to pass the position, in place of reading the WAL. An independent tester of the fixes showed that `LISTEN` then got 40001 behind a large commit,
beside any open transaction that had notified, its own included.

**Not taken.** A position before every commit that doesn't show would need no wait, but would give the listener later commits that were acknowledged before its `LISTEN`.
Always waiting for the decoder would add 100 ms to each `LISTEN`, and fail it whenever decoding lags. A mark in the file of eras would survive an earlier release that can't rewrite that file on a full disk.

**Cost.** `LISTEN` reads `pg_locks` once on each primary, shared by those who ask together. Beside an open transaction that has notified, it also reads that WAL, once.
A seat syncs 29 bytes every five minutes, and when it drops a segment that may have notifications.

**Test.** `TestACommitThatQueriesCannotSeeYet` has the first, `TestMovedListenersAndConsumers` the next two, and `TestAListenerOutlastsTwoRestartsBesideACutOffSeat` the last.
As an expected failure that one rested on a race, since the bug showed only if the returning seat copied a restarted log. `TestNotificationsFollowAnyPositionAndNoConsumerSeesThem` shows it every time, by opening
the log again between any two blocks. `TestListenersAndConsumersCarryOnThroughARollback` checks that 0.4.0 deletes the file.
