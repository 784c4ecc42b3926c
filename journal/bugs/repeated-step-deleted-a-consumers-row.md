# A repeated step deleted a live row from a consumer's copy

**Found by** an independent tester, before release 0.3.1. No release had it.

**How it shows.** A shard gives one key away, is given another, and loses both steps in a vouch. Its table ends up right. But a consumer gets the first key's delete after its insert on the other shard, and with a higher tenure, so its copy loses the row.

**Cause.** [An earlier fix](given-away-row-displaced-a-moved-one.md) deleted such rows inside the repeated step, whose lines have that step's tenure.

**Fix.** They are deleted just before it, under the former tenure, as a part of the vouch's own step. That step's `move` line can thus come more than once in its transaction.

**Test.** `TestARowThatWasGivenAwayDisplacesNoMovedRow`.
