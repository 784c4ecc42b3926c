# A zone that was lost during a seat's move was never rebuilt

**Found by** an independent tester of the operator's tools.

**How it showed.** A zone was lost while `machine spread` copied two seats in another. Both copies ended, but no seat of the lost zone ever moved, of any shard. If the lost zone had led such a shard, that refused writes for good, and no vouch helped.

**Cause.** A move ended only when its shard was whole, and a lost seat was replaced only when its shard had no move. The two stuck moves also used up the limit of moves. And an empty newcomer with no primary can neither copy nor be proven,
while no seat of a shard without a primary could move.

**Fix** (`control/decide/moves.go`).

- A move ends when its newcomer has caught up. The host keeps the old disk until the shard is whole, as it did, and now also until every seat has passed its scrub.
- A lost seat doesn't wait for the moves of shards that lack another seat.
- If an operator retires a machine while it is silent, its seats move even from a shard with no primary. The other two seats must answer, and one must have data. All three then elect by rule 10, or `status` asks for the vouch of two seats that have lost data.

**Why rule 11 holds.** A move is a loss of data, and the election already allows for two of those. A newcomer is proven only by peers that have saved its incarnation. So a second move either follows a first that both other seats know of,
or leaves two seats that have lost data, which elect nobody without a vouch.

**Why only a machine that was silent.** One that retires alive may only reboot later, and giving up its disk would then cost a needless vouch. etcd keeps which were silent. If it forgets, `control status` asks for the command again.

**A relative.** A seat that answered but lagged for a moment could begin to move beside a drained one. Now none that answers does.

**Cost.** More moves than `--moves` can be under way, if stuck ones get on again. A shard that loses its primary while its newcomer is empty still stops, and needs a vouch. To copy before the old seat is given up would avoid that, but needs a fourth seat.

**Tests.** `TestAMachineThatIsLostDuringMovesIsReplaced`, `TestNoMoveKeepsALostSeatFromBeingReplaced`, `TestAShardWithNoPrimaryKeepsADiskThatItMayNotDoWithout`, `TestASeatThatLagsIsNotGivenUpBesideADrainedOne`.
