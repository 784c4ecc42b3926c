# A row that had been given away displaced a moved one

**Found by** an independent tester of the fixes to moves, before any release had it.

**Symptom.** A key moves off a shard, and gives up its seat. Another buys that seat, and moves to the shard, which then loses both steps. After `backup restore-shard` the buyer's row is [set aside](repeated-step-met-a-unique-value.md), though no row has its value, and the seat can be sold again.

**Cause.** The shard repeated its lost steps first, and only then deleted what it had given away. So the first key's old row still held the seat.

**Fix.** Before each repeated step, the shard deletes the rows of hashes that it will end without, or that a coming step brings back. The same transaction deleted all of those already, only later.

**Not chosen.** To delete only the strangers first. That misses a key that leaves and returns in a later lost step.

**Cost.** A shard that repeats steps scans its tables once more, and again for each step whose rows left it afterwards.

**Test.** `TestARowThatWasGivenAwayDisplacesNoMovedRow`.
