# Refused commits across shards choked the rest

**Found by** an independent tester of overload.

**How it showed.** 900 connections made checkouts on two of three shards. They sold a sixth of what 30 did, and 45 commits got 08007 with no crash.

**Cause.** A node admits 334 transactions, and learnt that only 120 can be prepared when `PREPARE TRANSACTION` failed. The router then sent `Finish` to every participant, refused or not, and let the client retry after 250 ms.
Those calls piled up without bound before the node's six own connections, ahead of the calls that would have freed the 120 places.
That queue fed itself too. A call's 10 s included its wait, so one that got a connection late was cut short, which closed the connection and doubled the next try's limit.

**Fix.**

- A part takes a place before it is prepared, and waits for one in the order of arrival (`commits/places.go`). One place in 60 is left to the steps of moves, which don't wait.
- A transaction's prepares reach its shards together, so the holders of places are earlier transactions, which wait for no later one. Nothing rests on that: a part gets 40001 after 3 s, or once no place has changed hands for 0.5 s.
  The second limit also keeps waiters from taking all backends when the places' holders have lost their deciding shard.
- The node remembers the parts that were certainly not prepared, and answers their rollback without PostgreSQL. So that queue has about three calls for each place at most.
- The node's own work is timed from when it has a connection.

A higher `max_prepared_transactions` was not tried. It would only lengthen the queue for the six connections, and needs every seat restarted.

**Cost.** A waiting part keeps its backend and its rows' locks. The keyed checkout takes no place. PostgreSQL's refusal remains for a part that is prepared by its first request.

**Tests.** `TestPreparesPastTheLimitWaitTheirTurn`, `TestARefusedPrepareIsFinishedWithoutPostgreSQL`, `TestOwnWorkGetsAllItsTimeAfterAQueue` and `TestACrowdThatCommitsAcrossShardsWaitsForRoomToPrepare`.
The tester's script, with the cluster on three busy cores, sold 15 a second from 0.4.0 beside 94 in calm. It now sells 71 beside 118, with no 08007. On four cores it sells 130 beside 156.
