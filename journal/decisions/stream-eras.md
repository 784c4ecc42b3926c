# The change stream's positions after a vouch

A vouch can lose the end of the WAL, whose LSNs are then written again. A consumer [once missed new writes and kept lost ones](../bugs/stream-after-vouch.md) that way.
This entry proves [rule 14](../../docs/architecture.md#change-stream) across a vouch. The bug's entry has the false proofs that came first, and the tests.

Before it serves, a primary that a vouch may have elected records an *era* in the shard: a start, and a base. Consumers know each LSN from there on as the base plus its distance from that start.
Logs and decoders keep bare LSNs. Each seat saves the eras of its log, and at the start of a term drops a log that reaches the place where they and the shard's part.

The era starts at the end of what is *known to have been durable*. The winner and its voters each give a witness, which is an epoch and an LSN: the epoch of its change log's last term, and the log's tip, or else
what it acknowledged in that epoch as a proven replica, or passed through its gate as a primary. A witness counts only as far as that epoch's end in the winner's history. A vouch can give an epoch's number again, which a test
showed: a voter of the lost epoch spoke for the winner's. So a witness also counts only if its log has the same eras as the winner's, and no later epoch.

It [also counts](../bugs/true-vouch-gives-new-positions.md#a-winner-that-was-still-replaying) if the voter's WAL is of [an era](eras.md) of the winner's, and its log has the shard's last record of one.
The first gives their epochs' numbers one meaning. The second shows that the witness is of that WAL: a copy could have replaced the WAL only after a later record.

**Proof, for rules 10, 14 and 15.**

1. A vouch takes effect only through an election. A seat that it has proven, and that has neither voted nor heard from both peers since, raises its epoch instead of following a leader. A higher epoch with no vote is always safe.
2. The winner knows of the vouch from the vote, and saves that on its disk before its promotion. It gives nobody WAL until the record is flushed, and its heartbeats tell of the record until a replica has
   flushed it too. A seat that hears this saves the vouch before it takes WAL, and keeps it until it is fresh. So whoever has the start of the epoch without the record has the vouch, and records it if it wins.
   A seat that was not told can't win short of the record, by rule 6, and a copy has a later checkpoint. So a history has every era that it went through.
3. Between vouches, rules 6 and 7 hold, so every later leader has all WAL that was ever durable. Below its era's start, the winner's WAL was durable. So a history that the vouch lost has the same WAL there, up to the start of any
   era of its own. Two histories are therefore the same below the lowest start among the eras that they don't share.
4. From there on, one shows bare LSNs or an older era's positions, and the other those of an era whose base is above them. So a position that maps to an LSN and back under the shard's eras follows only changes that the shard has,
   and any other gets 72000. Neither the start nor this argument depends on how often the winner was promoted.

**What the proof assumes.** If a vouch loses an earlier vouch's record, only its date puts the new base above the lost one, as with the catalog's versions.
That is its clock's, or [a minute past the earlier vouch](../bugs/second-vouch-lowers-positions.md) if a seat or a router remembers a later date for that.
A seat of an earlier release neither records a vouch nor keeps one.

**Rejected.** Shifting the positions in the log itself: after a rollback, an earlier release would start decoding at an LSN that the WAL never reaches. Naming the era only in a position between transactions: a line's position
would still pass if the new WAL had a commit at the same place, which like transactions make likely. Moving the WAL on: nobody knows how much was lost. Cutting a log instead of dropping it: more code, for a seat that can fetch a peer's.
Refusing every earlier position, or trusting only the winner's log: the usual vouch, for one rebooted seat, would then refuse consumers, though it loses nothing. Trusting the WAL that two voters share: an unproven seat copies a deposed primary's tail.

**Cost.** One query and one small synced file at the start of each term. After a vouch, a node rewrites the position of each line that it serves, and reads a large row once more. None of these was measured. An earlier release refuses
the shifted positions, so a consumer needs a new snapshot after a rollback, even if the vouch lost nothing. Lines [wait for two flushed logs](../bugs/true-vouch-gives-new-positions.md), so that no consumer is ahead of both voters.
A vouch for a rebooted replica now causes an election, with all that follows a vouch. If no seat is left with a log that it can continue, the stream halts until an operator restarts it.
A replica that wins with the record, but before it was ever fresh, records the vouch a second time.

## Shards apart

A winner whose shard has no era records one that starts at its fork, with a base that is [the shard's number times 2^44 above that](../bugs/shard-takes-another-shards-position.md). Shard 0 needs none.

**Proof.** The record comes before the first round of the gate. Nothing past the fork is durable until then, so no log has it, and none is dropped. A seat goes on duty in that epoch or a later one only once it has replayed
a durable position, and so the record. A later winner that lacks the record follows an epoch that never served, and records its own. So all seats that serve a line give it one position.

Such an era loses nothing. So backups continue their span through it, and write its base into the head, where 0.4.0 finds what it expects. A vouch's or an added shard's base is raised by the same multiple.

## Logs of earlier releases

Such a log names no epoch, so its witness [takes the last one that its seat saved](../bugs/true-vouch-drops-earlier-logs.md) under that release.

**Proof.** A seat saves an epoch before it serves in it, so the log's lines were durable in that epoch or an earlier one. By rules 6 and 7, that epoch's leader had them all. So the witness is true, and like any other it counts only
as far as that epoch's end in the winner's history. A promotion that this release's vouch decides has a higher epoch. An earlier release may have kept its log through a vouch that this one recorded, so a witness
also counts only up to the start of any era that the winner's log doesn't know.
