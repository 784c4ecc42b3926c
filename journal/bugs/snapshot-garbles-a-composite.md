# A snapshot put a composite's values under the wrong names

**Found by** an independent tester of the change stream.

**How it showed.** A type lost a field while a snapshot read an earlier table. Later rows had each value under the name of the one before, or were not JSON.

**Cause.** `COPY` spells a value by the type of the present, and the node took it apart by the snapshot's. Renamed labels of enums, and names in a `regclass`, leaked in the same way.

**Fix.** Before each block of such a table leaves, the node checks that no later definition has changed its types. Otherwise the snapshot is interrupted. One check under the table's lock
would not do, since `ALTER TYPE` waits for no reader.

**Cost.** One small query for each 64 KiB of a table with such types.

**Test.** `TestAChangeOfATypeInterruptsASnapshotBeforeItGarblesARow`.
