# A repeated step met a unique value, and stopped its shard

**Found by** an independent tester of the fixes to restores, before any release had it.

**Symptom.** A seat is given up on one shard, and sold on another. The buyer's key moves to the first, which then loses both writes. After `backup restore-shard` it serves no sharded row.

**Cause.** The deleted row was back, so the shard's unique index refused the [consignment](../decisions/consignments.md). That failed the transaction that ends the doubt, at every try.

**Fix.** A repeated step stores its rows under a savepoint, and halves a batch that meets a unique value. The one row goes to `zoneproof.displaced_rows`, and `status` names its table until an operator has emptied that.

**Not chosen.** To delete the old row. The lost write may have only changed its value, and the whole row would then be gone.

**Cost.** Only the superuser can read the displaced row. Until it is inserted again, it is missing from its table and from the stream, and rows that refer to it have no parent.

**Test.** `TestARepeatedStepSetsAsideARowWhoseUniqueValueIsTaken`.
