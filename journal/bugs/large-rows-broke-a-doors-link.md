# Large rows broke a door's link

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** Twelve clients each read 50 MB while their door stalled. Other clients lost their blocks and advisory locks.

**Cause.** Each lane may overshoot its window by one frame, and a link ends when 512 MB are queued.

**Fix.** A lane waits until its output fits in half of that queue.

**Test.** `TestLargeRowsWaitForAStalledDoor`.
