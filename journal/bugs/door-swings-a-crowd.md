# A door swung thousands of sessions between routers

**Found by** an independent tester of overload, as a lead with no script.

**How it showed.** 5,000 sessions began to buy through one door. Within a second it had taken 1,674 off a "silent" router, 2,470 off the next, which was "cut off", and 2,470 off the first again. Each move ended their open transactions.

**Cause.** A router that is handed thousands of requests answers its pings late, and misses its nodes for a moment. A busy router gets 0.5 s, but it had no time to say that it was busy. The sessions that left did the same to the next, with the cost of their move added.
And beside a router that had just been emptied, every other looked slow.

**Fix.** The door counts the answers that each router owes it, a moved session's first included (`door/backlog.go`). Each past 128 explains 1 ms of silence, fading or round trip, up to 2 s. Requests that pile up during a silence don't count,
or a hung router would earn its own grace. As with a busy router, silence is excused only while others hear its zone, so a zone's loss is found as soon as before.

**Cost.** Sessions leave a lone router that hangs under a crowd after up to 2 s, where they did after 0.5 s. A request costs the door two more atomic additions.

**Tests.** In `TestACrowdIsNotSwungBetweenRouters`, 3,000 sessions moved over 3,000 times in 6 s without the fix. `TestACrowdStillLeavesARouterThatHangs` bounds the cost.
