# A second vouch under a slow clock lowered the stream's positions

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** an independent tester of the promises, under wrong clocks.

**How it showed.** A lossy vouch lost an earlier one, on seats whose clocks were an hour behind. Positions fell, and a consumer with lost changes got 22023 instead of 72000, though the routers remembered the first vouch.

**Cause.** Routers raised the vouch's id, but the era's base came from the node's clock. So did the catalog's least version.

**Fix** (`seat/vouch/date.go`). Both count from the vouch's id if that is later. They count in seconds, so a vouch whose clock is behind the last known id is dated a minute past that one.
With the id's microsecond, the two would share a base.

**Cost.** None.

**What is left.** Clocks still matter if nobody remembers the first vouch, if that took over a minute to be recorded, or if the clock has gone back to between that vouch and its record.

**Test.** `TestPositionsRiseOverVouchesThatLoseEachOtherWhateverTheClock` covers the dates. `TestPositionsRiseOverALostVouchOfUnknownDate` shows the three cases that are left, as expected failures.
The Go tests can't set a node's clock, so only the tester's script has checked a cluster.
