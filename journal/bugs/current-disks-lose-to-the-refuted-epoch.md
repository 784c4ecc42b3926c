# The remedy for old disks erased the current ones

**Found by** an independent tester of the core.

**How it showed.** Two seats came back from snapshots, and a router stopped the shard. The operator put both current disks back, as the manual said. `status` then named the third seat as having the most WAL,
though it had been down for 50 orders. The manual's next step, a vouch for it, dropped those on all seats.

**Cause.** A primary is refuted only once its epoch has passed the gate, so the third seat may have stored that epoch. Its position then outranks the current disks'. The remedy overlooked that seat.

**Fix.** The manual and `status` say to set aside any other disk that has run beside the old ones. The current disks then win: with no vouch, or with one if they have heard of the refutation, or a router has seen the refuted epoch.

**Not chosen.** The seats could refuse a vouch for one that is alone in its last epoch. But a single current disk that is put back can look just the same, since old disks give epochs' numbers again.

**The second fix.** At first only the advice changed, and an operator who left that disk in place still lost the orders, whichever seat the vouch was for. Now the seats of a refuted shard report their histories.
The router refuses every vouch while the seat that would win lacks WAL that is known to have been durable: another seat has the router's sighting, or both others have that WAL. The operator
then sets aside the disks whose writes are to go, so the shard can always be brought back. A first version compared only positions and histories. It missed the usual case, in which
the old disks begin an epoch of the lost one's number at the same place. Seats now report a checksum of each epoch's first record too.

A second way to lose a reachable disk's writes was to vouch for a short log beside a proven seat that lags, since those two are a quorum. The longest log then won only by a preference. A node now refuses that vouch, and names the other seat.

**The third fix.** A lone current disk was still passed over if the operator's router had itself been served by the old disks, since it then looked like a deposed primary's tail.
While a shard is refuted, that router now asks all the others for their sightings (`admin/sightings.go`). If one is silent, any WAL that the winner lacks may have been confirmed, and the vouch is refused until that disk is set aside.
The seats could have kept the refuting sighting instead, but that takes a new format for their state and heartbeats. Routers and seats of 0.4.0 refuse no such vouch.

**Cost.** A vouch first waits up to a second for the three seats' reports. On a refuted shard it waits up to one more for the routers, and so does `status`.

**Tests.** `TestNoVouchLetsAnOldEpochOutrankCurrentDisks`, `TestNoVouchPassesOverALongerLog`, `TestNoVouchPassesOverALoneCurrentDisk` and `TestCurrentDisksThatArePutBackWin`. An independent tester found that the former remedy passes it in 2 of 7 runs, since the third seat doesn't always store the refuted epoch. That tester's own four runs of the new remedy lost nothing.
