# A power cut tore the file of a prepared transaction

**Found by** an independent tester of the core, with power cuts under ext4.

**How it showed.** A seat was left with an empty file in `pg_twophase`, on which PostgreSQL refuses to start. Its shard recovered, since the other seats were sound. With all three torn, none could have led.

**Cause.** A checkpoint of PostgreSQL 18.6 writes that file in place.

**Fix.** Before a start, the node removes such a file if its checksum is wrong and the WAL that will be replayed has its `PREPARE`. Any other damaged one stays, and the seat takes a copy.

**Cost.** Each start reads those few files.

**Test.** `TestATornFileOfAPreparedTransactionGoesOnlyIfReplayPreparesThatAgain`.
