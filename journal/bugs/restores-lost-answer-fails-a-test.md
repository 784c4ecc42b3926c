# A test repeats a restore whose answer was lost

**Found by** a developer's run of the tests, on a machine with a load of about 100.

**How it showed.** `TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother` failed once: `backup restore-shard` kept saying that the disk has data. The shard had been restored.

**Cause.** The router's log shows that its link to the restoring node fell silent. The command then says that the node did not answer, and that a restore goes on if it had begun. The test repeated it until it succeeded, which it never can again.

**Fix.** After such an answer, the test takes that refusal for the end, if the seat leads. The product did as it says.

**Test.** The same one. The lost answer is not staged.
