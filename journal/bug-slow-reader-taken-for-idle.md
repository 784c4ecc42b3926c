# A client that reads slowly is rolled back as idle (open)

**Symptom.** A client steadily reads a large result, and holds a lock that another transaction wants. It gets 40001, though it never stopped. On loopback, one that took 1 MB a second was kept, and one that took 200 kB was not.

**Cause.** A router learns that its client has read only when a write returns, which is when the sockets' buffers have made room. That takes about a megabyte, and so longer than `zoneproof.idle_lock_timeout`.

**Why it is open.** Smaller buffers would slow every distant client. Watching the socket's queue would lower the least rate but not end it, since the client's kernel tells of room only in large steps. Neither has been tried.

**Until then.** Nothing of the transaction is applied. Raise the limit for that client, or fetch from a cursor.

**Test.** `TestWaitsEnd/a_slow_reader` in `internal/scenario/waits`, which is expected to fail.
