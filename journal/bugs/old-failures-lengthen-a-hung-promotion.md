# Old failures lengthen a hung promotion (open)

**Found by** an independent tester of storage, in release 0.4.0.

**How it shows.** One seat's replay hangs in four separate failovers, with the shard whole in between. The shard takes no write for about 3, 6, 12 and 24 s, though the other replica could lead.

**Cause.** Each failed or overtaken promotion doubles the next one's time. `Seat.failedPromotions` falls only when this seat is promoted, or its node restarts.

**Not fixed.** A cure is to clear it once the seat is a fresh replica.

**Test.** None yet. One seat must win several elections in turn, and the bug shows only in the time that they take.
