# A wrong clock dropped a seat's change log, and new consumers started there

**Found by** an independent tester of the core.

**How it showed.** A node booted with its clock two days ahead. A new consumer in its zone then got 1 of 21 orders, with no error, though both other seats had them all.

**Causes.** A seat judged its lines' age by its own clock alone. And a router took the first seat's oldest line for the shard's.

**Fix.** A seat drops lines for their age only as far as a peer in reach finds them old too. They compare positions and not times, which also covers a clock that was behind when the lines were written.
A router asks each current seat where its log begins, and starts a new consumer at the earliest.

**Cost.** Lines may stay for up to three sixteenths of the retention longer. A consumer with no position costs three more connections.

**Tests.** `TestANewConsumerStartsAtTheOldestLineOfAnySeat`, `TestOldLinesGoFromAnIdleLog`.
