# A client that reads slowly was rolled back as idle (partly open)

**Symptom.** A client steadily read a large result, and held a lock that another transaction wanted. It got 40001, though it never stopped. On loopback, one that took 1 MB a second was kept, and one that took 200 kB was not.

**Cause.** A router learned that its client had read only when a write returned, which is when a third of the socket's buffer is free. That takes about a megabyte, and so longer than `zoneproof.idle_lock_timeout`. A transaction
on one shard was judged by its node alone, and the front door's buffers hid a further megabyte.

**Fix.** Twice a second, the router asks its kernel how many bytes the client's machine has acknowledged, and tells the nodes of any progress. It does so for one shard too, once a result comes in several parts.
The front door keeps a small buffer towards its clients, which are near it.

`TCP_NOTSENT_LOWAT` was rejected. A client that writes a long pipeline before it reads relies on the router's buffer, as it does on PostgreSQL's.

**What stays open.** A client's kernel tells of room only in steps, of 64 kB or more on loopback. Until it has read one, a slow client and a stopped one send the very same packets. The contract wants the stopped one rolled back after 2 s,
so no router can keep the other. That is a reader of under about 100 kB a second. Nothing of its transaction is applied. Raise the limit for it, or fetch from a cursor.

**Cost.** A small call to the node twice a second, during a long result. A front door that is shared by a zone sends a client about 256 kB in each round trip.

**Tests.** `TestWaitsEnd` in `internal/scenario/waits`: `a slow reader` takes 256 KiB a second. Its case `that crawls` takes 2 kB, and is expected to fail.
