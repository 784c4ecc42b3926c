# A new slot decoded by catalogs that lacked some DDL

**Found by** the developer, on a lead from an independent tester of the change stream.

**How it showed.** A table was rewritten while the primary made a new slot, under overlapping writes. The stream then stalled for good, with "could not map filenumber".
By the same cause, a new column should be missing from lines, with no error.

**Cause.** PostgreSQL waits for two rounds of open transactions, and reads no commit during the first. A transaction that begins during the second gets a view of the catalogs
without those commits, unless they are older than all that was still running.

**Fix.** The node waits for a third round, and moves the slot past it (`capture/newslot.go`). Until then a file marks the slot as unripe, so that it is not used after a crash, or handed to a copy.
To make the slot again whenever DDL had come between would never end under steady DDL.

**Cost.** A seat that has lost its slot waits for three rounds of open writes, not two.

**Test.** `TestANewSlotMissesNoDDLFromWhileItWasMade`.
