# A replica that starts beside many savepoints answers no reads (open)

**How it shows.** A transaction has written under more than 64 savepoints, and a replica starts. It [stores WAL, but answers no reads](../../docs/operations.md#how-a-seat-catches-up) until that transaction has ended. With both replicas so, the change stream waits.

**Cause.** PostgreSQL's record of the running transactions then lacks some subtransactions, so a standby can take no snapshot, and accepts no connection.

**Not fixed.** The cure is in PostgreSQL, or else to end a client's transaction for a replica's sake. `status` names it, so that an operator can. A seat does so itself only if it [lacks the change log or its slot](savepoints-keep-a-new-disk-from-the-stream.md).

**Test.** `TestWritesGoOnWithOnlyAReplicaThatSavepointsShutOut/and_it_answers_reads` is expected to fail.
