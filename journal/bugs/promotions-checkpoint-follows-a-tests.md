# A promotion's checkpoint can come after a test's own

**Found by** a developer's run of the tests under the race detector.

**How it showed.** `TestNumberThatAShutdownGaveBackIsNotReserved` failed once, since its seat's data was not consistent. So `pg_control` named a place in the WAL that the test had erased, and the product was right to refuse it.

**Cause.** This is from reading, and was not staged. PostgreSQL leaves recovery before its startup process asks for the promotion's checkpoint. On busy cores the test's own checkpoint can come between the two, and the other then ends in the WAL that is erased.

**Fix.** The tests' `promote` waits until that process has exited.

**Test.** The same one.
