# The remedy for old disks erased the current ones

**Found by** an independent tester of the core.

**How it showed.** Two seats came back from snapshots, and a router stopped the shard. The operator put both current disks back, as the manual said. `status` then named the third seat as having the most WAL,
though it had been down for 50 orders. The manual's next step, a vouch for it, dropped those on all seats.

**Cause.** A primary is refuted only once its epoch has passed the gate, so the third seat may have stored that epoch. Its position then outranks the current disks'. The remedy overlooked that seat.

**Fix.** The manual and `status` say to empty every seat whose current disk is not put back. The current disks then win: with no vouch, or with one if they have heard of the refutation, or a router has seen the refuted epoch.

**Not chosen.** The seats could refuse a vouch for one that is alone in its last epoch. But a single current disk that is put back can look just the same, since old disks give epochs' numbers again.

**Test.** `TestCurrentDisksThatArePutBackWin`.
