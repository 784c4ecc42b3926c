# A crowd passed `CONNECTION LIMIT`, and a crowd of `LISTEN`s failed shards over

**Found by** an independent tester of limits, in release 0.4.0.

**How it showed.** Under a limit of 5, up to 598 sessions got in when a crowd logged in at once. When 1,500 sessions said `LISTEN` at once, many got 40001, and primaries lost the lead with no fault.

**Cause.** Each asked its question on new connections of mutual TLS: a login to every router, its own included, and a `LISTEN` to every primary. The handshakes starved each other and the nodes' heartbeats.
A router that was late counted as having no sessions.

**Fix.** `chans.Rounds` lets concurrent callers share a question. Each gets an answer that was asked for after it came, one round is under way at a time, and a round whose callers have left is dropped.
The confirmation of a catalog now uses it too.

A router counts its own sessions in memory, and refuses at once if those fill the limit. Otherwise the login takes its place, and then asks the others for a number. So of any sessions that are open together,
the last to come has counted all the rest. The wait for them is counted in ticks, so the asker's own delays leave nobody out. A router of 0.4.0 answers with its list, as before.

With crowds of 600 to 4,800, 4 or 5 got in. The 1,500 `LISTEN`s took 0.2 s on two cores.

**Cost.** A caller that has just missed a round waits for two. While a router is silent, a login with a limit can so take two seconds in place of one.

**What stays.** A router that is silent for a second is still left out, or a lost zone would lock out every role that has a limit. An operator's command is never refused.
A round of `LISTEN` still opens a connection to each primary. A call on the link would spare that, but nodes of 0.4.0 know none.

**A client that speaks as a door** could use its ticket again and again, since a router can't tell that from a move, and no move was counted against the limit.
A router now refuses a ticket once it alone has twice the limit, since each true session may still be counted there from before its last move. The ticket carries the limit of its login, so a lowered limit ends no session.

**Still open,** and not staged. That bounds such a client at twice the limit on each router, and not at the limit. These were weighed:

| Cure | Why not |
|---|---|
| Count a move on all routers, as a login is | When a zone is lost, every move would wait a second for its routers. And the router that was left may still count the session |
| A ticket for one session, which ends its earlier self | The client could log in, keep the ticket and drop the connection, again and again. A router can't tell that from a door that was cut off |
| Keep a dropped session's place until its ticket expires | An application that crashes would be locked out for an hour |
| Count afterwards, and end the surplus | The client would open them again as fast, so the bound stays the same |

**Tests.** `TestACrowdKeepsToItsRolesLimit`, `TestATicketOpensNoCrowd`, `TestWhatEndsATicket`, `TestACrowdOfListenersSharesItsConnections` and `TestRoundsAreSharedFreshAndWanted`.
