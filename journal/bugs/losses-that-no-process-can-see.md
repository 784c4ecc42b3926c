# Losses that no running process can see

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers. These stay open, since in each the cluster is in a state that it could also have reached with no loss. To refuse there would be to refuse after an ordinary fault.

| Loss | It looks just like | What is done |
|---|---|---|
| Two or three old disks, of which no router has a later [sighting](../decisions/sightings.md) | A power cut at the time of the snapshots | The backups [report a gap](backups-ignored-a-log-that-had-gone-back.md) |
| A machine that is restored with its memory helps to elect a log that lacks confirmed writes | A machine that was paused | The shard [refuses](old-disks-were-believed.md) once a router that knows better reaches it. By then the third seat may have rewound |
| `trust_map()` for a shard that had given rows away | One that had given none. The function exists for when no shard that knows can be reached | A router that has run since the move is still refused |
| A seat of 0.2.0 returns after a vouch, and undoes later writes | A later epoch, since that release keeps no eras | Nothing can change that release. The manual says to empty the disk first |

Routers could also keep the map of owners on disk, which would narrow the third. That was not built: where both shards have lost a step, a restart is now the only way to make a router forget it.

A slow clock no longer [misorders two vouches](../decisions/sightings.md#vouches-and-clocks), unless no router remembers the first.

**Tests,** expected to fail: `TestOldDisksThatNoRouterKnowsOfLoseNoWriteInSilence` and `TestAMapThatIsWronglyTrustedServesNoRowThatHasMoved`.
