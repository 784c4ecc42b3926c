# A door swung thousands of sessions between routers

**Found by** an independent tester of overload, as a lead with no script.

**How it showed.** 5,000 sessions began to buy through one door. Within a second it had taken 1,674 off a "silent" router, 2,470 off the next, which was "cut off", and 2,470 off the first again. Each move ended their open transactions.

**Cause.** A router that is handed thousands of requests answers its pings late, and misses its nodes for a moment. A busy router gets 0.5 s, but it had no time to say that it was busy. The sessions that left did the same to the next, with the cost of their move added.
And beside a router that had just been emptied, every other looked slow.

**Fix.** The door counts the answers that each router owes it, a moved session's first included (`door/backlog.go`). Each past 128 explains 1 ms of silence, fading or round trip, up to 2 s. Requests that pile up during a silence don't count,
or a hung router would earn its own grace. The routers' verdict on a lost zone overrules all this.

**A failed attempt.** Silence was at first excused only while other routers heard that zone, as it is for a busy router. That passed a test with model routers, but real ones swung as before: they are all swamped at once, and then hear nothing either.
With the fix, three bursts of 5,000 sessions on four cores took no session off a router, and gave no error.

**Left.** A router still steps aside for 5 s when its pings take twice as long as all others', even if only its own load makes them. One does so at a time, and its sessions move between transactions.

**Cost.** Sessions leave a router that hangs under a crowd after up to 2 s if there is no verdict, where they did after 0.5 s. A request costs the door two more atomic additions.

**Tests.** In `TestACrowdIsNotSwungBetweenRouters`, 3,000 sessions moved over 3,000 times in 6 s without the fix. `TestACrowdStillLeavesARouterThatHangs` bounds the cost.
