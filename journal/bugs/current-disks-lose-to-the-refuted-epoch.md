# The remedy for old disks erased the current ones

**Found by** an independent tester of the core.

**How it showed.** Two seats came back from snapshots, and a router stopped the shard. The operator put both current disks back, as the manual said. `status` then named the third seat as having the most WAL,
though it had been down for 50 orders. The manual's next step, a vouch for it, dropped those on all seats.

**Cause.** A primary is refuted only once its epoch has passed the gate, so the third seat may have stored that epoch. Its position then outranks the current disks'. The remedy overlooked that seat.

**Fix.** The manual and `status` say to set aside any other disk that has run beside the old ones. The current disks then win: with no vouch, or with one if they have heard of the refutation, or a router has seen the refuted epoch.

**Not chosen.** The seats could refuse a vouch for one that is alone in its last epoch. But a single current disk that is put back can look just the same, since old disks give epochs' numbers again.

**What stays.** Only the advice has changed. An operator who leaves that disk in place, and accepts a loss with a vouch for it, still loses the orders.

**Test.** `TestCurrentDisksThatArePutBackWin`. An independent tester found that the former remedy passes it in 2 of 7 runs, since the third seat doesn't always store the refuted epoch. That tester's own four runs of the new remedy lost nothing.
