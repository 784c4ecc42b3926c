# Two or three old disks were believed

**Found by** the developers, who left it as a limit. An independent tester of known bugs then showed it on real processes.

**Symptom.** Two seats reboot from older disks beside a deposed primary, or all three do. The shard is whole with no vouch. Confirmed rows are gone, serials repeat, and a global index misses rows of other shards.

**Cause.** With no marks, that is a reboot to every seat. The routers had seen the lost WAL, but nothing asked them.

**Fix.** Routers keep [a sighting](../decisions/sightings.md) of each shard, and a primary that lacks one stops the shard until a vouch. `status` says so, and names the seat.
That vouch stops the sequences and marks the indexes, as any that accepts a loss does.

The same check finds a machine that was restored with its memory, once that has cost a confirmed write. It can't prevent the loss: such a seat is in every way one that was paused. It turns a silent loss into a refusal,
and the seat that has the write keeps it until the vouch, if it returns after the refusal.

**Wrong guesses.**

- The router's `history` seemed to have the position already. But it takes positions from any reply on the link, a later epoch's or a replica's too, and would have raised false alarms.
- The first version also remembered the term of the primary that was being refuted. Putting the current disks back would then have been refuted in turn.
- Heartbeats first told of the verdict only once it was saved. In the simulation the other two seats elected a primary meanwhile.

**Cost.** A call to each new primary, with no wait. A small file on each router, written once a second while there are writes. After such a vouch, every consumer needs a new snapshot.

**Tests.** `TestTwoOldDisksBringBackNoDeposedPrimary` and `TestThreeOldDisksServeNoRouterOnceOneKnowsBetter`, in `scenario/vouch`. `TestARefutedShardElectsNobodyUntilAVouch`, `TestWhatALogLacks`,
and `TestEachPrimaryIsGivenWhatTheLastSoundOneConfirmed`.
