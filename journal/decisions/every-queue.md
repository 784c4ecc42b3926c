# Every queue between a client and PostgreSQL

Overload feeds itself where a queue lacks one of four things: a bound, a deadline, no work for a caller that has left, and a cost for each waiter that doesn't grow with its length.
This list comes from reading the code after [one such queue froze a shard](../bugs/scheduler-costs-the-square-of-its-waiters.md). Only the rows with a link were measured. **Bold** marks what is still lacking.

A router looks for clients that have left every 100 ms, and abandons their streams. A *call* to a node has no such message, and ends only with its link.

| Where | Waits for | Bound | Deadline | A caller that has left | Cost of each |
|---|---|---|---|---|---|
| Door | A router, with none to go to | Its clients | 9 s, if the client waits | Dropped | **Each is looked at in each tick** |
| Door | Its lane's window, each way | The window | The link's silence | Dropped | Constant |
| Door | [A move off a router](../bugs/door-swings-a-crowd.md) | Its clients | 3 or 8 s of silence | Dropped | **Each is looked at in each tick while some must move** |
| Router | [A turn at a TLS handshake](../bugs/impatient-logins-never-get-in.md) | Its clients | The login's | Dropped | Constant |
| Router | Room for a large message, the parser or a merge | [Bytes](../../docs/limits.md) | Seconds, or none waits | Until the deadline | Constant |
| Router | A failover's backlog, if a replica read | Its clients | 0.5 s | Dropped | Constant |
| Router | A primary | 256 MiB | 9 s | Dropped | Constant |
| Router | A decision and its finish | The nodes' places to prepare | 9.5 s, then in the background | Must go on | Constant |
| Link | The socket | 512 MiB | The link's silence | **Still sent** | Constant |
| Node | A commit across shards, or a move's hold | The routers' clients | About 2 s | Dropped | A scan of the prepared parts |
| Node | [One look at those parts' locks](../bugs/reads-across-shards-outlast-ten-seconds.md) | The same | 9 s | Dropped | Constant |
| Node | A router's search for a deadlock, twice a second for each transaction that waits across shards | 65,536 calls on each link | The link's | **Still runs** | **A list of all the node's streams** |
| Node | A group of reads | 4,096 in each lane | **Only the group's, of 0.5 s and 1 s** | **Still runs** | A copy of the lane for each 64 |
| Node | [A backend](../bugs/scheduler-costs-the-square-of-its-waiters.md) | 32,768, and 256 MiB | 9 s | Dropped | Logarithmic. A lock's timeout scans its key's waiters |
| Node | [A turn at a row](../bugs/hot-row-under-other-keys.md) | Half of the backends | 0.5 s with no progress | Released | A scan of the backends |
| Node | [A place to prepare](../bugs/refused-prepares-choke-the-rest.md) | The backends | 3 s | Dropped | Constant |
| Node | [One of its six own connections](../bugs/refused-prepares-choke-the-rest.md) | 65,536 calls on each link | 10 s | **Still runs** | Constant |
| Node | A convoy of index calls | The same | That of its one statement | **Still runs, in the same statement** | Constant |
| Node | The search for a commit's tag | The same | The link's | **Still runs, on a shared reading** | Constant |
| Node | Room for a large row | The backends | 2 s | Dropped | Constant |
| Node | The gate | The streams and calls | The epoch, or a stall's | Must go on | A copy of the waiters for each round |

## What is left, worst first

The first three were [worked on later](past-capacity.md). Finishing now goes first and searches share a list, but an early refusal proved worse than a late one.

1. **The six own connections serve everything in one order.** Decisions and finishes wait behind the checks that follow clients' errors, and each takes two or three round trips of a process that may be 50 ms late.
   With 5,000 connections on three cores, of which a host withheld 40%, commits across shards took up to 12.8 s. Finishing first, and in one round trip, is the next step.
2. **A full queue for backends refuses late.** Only a key's own queue is refused at once, so past capacity others wait their 9 s, and [have no time left to run](../bugs/reads-across-shards-outlast-ten-seconds.md).
3. **The searches for deadlocks** took a sixth of an overloaded node's time. Concurrent ones could share one list.
4. The rest of the bold entries are bounded, and cost little for each.

To trace the next long wait, a router now [logs each request over 10 s](../../docs/monitoring.md#logs) with what it waited for. That is how the 12.8 s were placed.
