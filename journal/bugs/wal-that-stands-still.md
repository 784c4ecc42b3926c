# A relay that stood still was never replaced

**Found by** two independent testers, of the core and of storage.

**How it showed.** The network dropped the one connection that carried a replica's WAL, while new ones worked. When the other replica's zone was lost later, the shard took no write for 923 s.
With a hung walreceiver, or two hung walsenders, it took none for good.

**Cause.** Only a relay that failed counted as trouble. PostgreSQL's own timeouts are off, and the kernel gave up a connection after 140 s if it was idle, and after 15 minutes if not.
That held for the links of copies, rewinds and the change log too.

**Fix.** It has two parts.

- Every link between processes fails at the end that dialed, once the peer's kernel has taken nothing for 10 s (`socket.DialFrom`). That kernel answers for a starved process, so load doesn't cause it.
- A replica ends a relay that has made no progress for 4 s while its leader's heartbeats show more WAL (`seat/intake.go`). The rest was there already: it dials again, kills a PostgreSQL whose walreceiver
  doesn't leave, and after three failures tells the leader, which gives way if it feeds nobody. The 4 s are counted in the election's ticks, so a starved machine waits up to six times as long.

**What counts as progress.** A flush does. A message of WAL does only while no record waits for a flush. Counting flushes alone would end the relay of a record of a gigabyte, again and again. Counting all messages would miss a hung
walreceiver until a trickle of writes had filled its socket. Between two streams the walreceiver waits for replay, so there replay counts. If PostgreSQL takes no connections it can't be asked, and the relay is left alone.

**Not at both ends.** Linux also applies the 10 s to a peer whose buffer stays full. The end that accepts sends the bulk, as to a consumer of the stream that may stall for a minute, so it keeps the kernel's own limits.

**Cost.** A replica whose disk takes over 4.5 s for one flush has its PostgreSQL restarted. A partition of over 10 s ends the links across it, and a copy then resumes on a new one.

**Not covered.** The walsender that decodes the change stream may be silent for as long as a large transaction takes, so nothing ends one that hangs. Writes then slow down, as for any lag of decoding.

**Tests.** `TestAShardOutlastsDutiesThatStandStill`, `TestADialedConnectionThatIsDroppedInSilenceFails`.
