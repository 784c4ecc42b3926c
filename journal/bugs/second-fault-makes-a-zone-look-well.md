# A second lost machine makes its zone look well

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it shows.** A zone of three machines loses its spare, and `control status` says that it can't lose another. It then loses its router's machine. The status now names no silent machine, and says that the zone can lose one. The metrics behind `NoSpareRoom` come from the same status.

**Cause.** `Silence.After` forgets the machines of a zone in which most are silent, so that no seat moves. `Status.Margin` takes that map for the machines that are lost.

**Fix.** The status has a silence of its own, which leaves no zone out. Seats still move only by the other.

**Test.** `TestASecondLostMachineLeavesNoMoreRoom`, and `TestALostZoneStartsNoCopyAndAStandbyTakesOver` on a real cluster.
