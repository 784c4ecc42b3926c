# `now()` came after a write, and went back (fixed)

**Symptoms.** A transaction stored `clock_timestamp()` on one shard, and half a second later got a later `now()` on another. And with the shards' clocks 3 s ahead of the routers', a job that a session had just queued was not yet due.

**Causes.** The time was that of whichever part first asked for it. A statement on several shards took the router's clock instead.

**The first part.** The router notes where a transaction first uses rows. A later statement that needs the time elsewhere asks that part, or takes the router's reckoning of when the first statement was sent, if that had several parts or is gone.

A write on another shard than the first moves the time there. A `now()` in a statement's own text never moves it, since a reader may save that as its mark.

**Stored code.** No router can rewrite a function, a view or a policy. The first fix refused those on any other shard once the transaction had written. A tester showed that this stopped an ordinary checkout, which
release 0.2.0 ran: an insert on shard 0, and then the function that sells. There were two cures, and each left a gap, so we took both:

| Cure | What it leaves |
|---|---|
| [Wrap](../decisions/wrapped-built-ins.md) `now()` and `transaction_timestamp()`, so that they prefer the time that triggers are given | `CURRENT_TIMESTAMP` and its like are no calls, so nothing can wrap them. And a shard of release 0.2.0 has no wrapper |
| Move the time to the code's shard, unless a statement has read a clock elsewhere | Alone it would refuse the checkout whose first row has a default of `uuidv7()` or `now()` |

The time is moved after a write only for code that can't be given it. It is then later than that write, but than no time that was stored or shown. A running clock counts wherever it is read: in a statement, a function, a trigger or a default.
The wrapper costs each call of `now()` one look-up of a setting. A scan of a million rows against `now()` took 63 ms, and 41 ms against `CURRENT_TIMESTAMP`: the best of eight, on a busy machine.

**A session's time.** A keyed statement uses its shard's own `now()`, and the router never sees that value.

| Option | Why not, or why |
|---|---|
| Write the router's time into every statement | No plan could be kept, and functions would be refused everywhere |
| Ask a shard before each statement on several | A round trip more, and two shards' clocks still differ |
| Only have `status` [name the clocks](../decisions/wrong-clocks.md) | Time would still go back, by whatever is too little to name |
| **Wait** | Each reply carries its shard's time. Once a transaction has asked the time, the latest of those is the session's floor, and no later part begins before its own clock has reached that |

With right clocks nothing waits, and no message is added. Otherwise a session waits out the difference whenever it goes to a slower machine. The router keeps its own clock for statements on several shards, unless the last reply rules that out.
A wait of over 5 s fails with 40001, and the floor is dropped. Keeping it would leave a pooled connection useless for an hour after a clock that was an hour ahead has been set right.

**Limits.** Two sessions can still disagree by the clocks' difference. A node of release 0.2.0 neither tells its time nor waits.

**Tests.** `TestWhatCodeMayDoAndSee/the_first_part's_time`, `TestASessionsTimeNeverGoesBack`, and those of `router/timekeeper`.

**A clock of PostgreSQL's own.** Under load, the test's time once went back by 353 µs. A node told its PostgreSQL's time by an estimate that erred towards its own clock, which matters only if the two differ, as in that test.
It now tells an upper bound, waits by a lower one, and takes no measurement that is looser than the gap between them.

**A clock that is set back during a statement.** An independent tester of clocks found, in release 0.3.0, that the next `now()` then went back with no 40001. The reply told the clock's new time, which was before the one that it had given.
A reply now tells at least the time at which its stream came, plus what a monotonic clock has counted since. That costs two readings of a clock. A clock that jumps ahead and back within one request is still missed.
`TestAReplysTimeOutlastsAClockThatIsSetBack` shows it.

**A slow move.** In a record of clients under faults, one of 36,000 transactions had a `now()` of 3.8 ms before it was sent. Its session's last commit had been in flight as its router was killed.
The next router dates such a request by the door's word of how long the client has waited, which leaves out that word's own journey. So it took the shard's clock to be slow by that much, until the next reply. Release 0.3.1 has the same code.
That cause is from reading it, and the record did not repeat. A recovered commit's time is now only a lower bound: `TestASlowMoveDoesNotSetASessionsTimeBack`.
