# A primary that no router reached kept the lead

**Found by** an independent tester of the core.

**How it showed.** The primary was cut off from every router, but not from its replicas. The shard took no write for good, and `switchover` failed, since it must reach the primary.

**Cause.** Only heartbeats, WAL and the seat's own health counted against a leader.

**Fix.** Each seat looks once a second whether any router's link has brought anything, and pings them if not. A count of links would not do, since an idle one that is cut stays open. Heartbeats carry the result (`seat/audience.go`).
A primary that has heard none for 3 s, and then for 3 s more while a fresh replica does, hands over to that. Time in which it is starved doesn't count. If all routers go, no replica is reached either, and nothing moves.
No seat hands over by itself to one that is unreached, or the lead would go home and come back for ever.

**Cost.** An idle node sends one ping in 2 s. A seat of 0.4.0 doesn't say whether it is reached, so it is not chosen for this reason.

**Still open.** Another independent tester dropped only routers' packets between the primary's zone and the others. That zone's router refuses all clients, but its pings count as reaching the primary.
So no client can write until the cut is healed. A router would have to tell its nodes that it is cut off.

**Tests.** `TestAShardOutlastsDutiesThatStandStill`. `TestAPrimaryYieldsIfOnlyACutOffRouterReachesIt` is expected to fail.
