# A table's option cost both replicas their slots

**Found by** an independent tester of the change stream.

**How it showed.** An owner set `user_catalog_table` just after a delete, and inserted. Both replicas lost their slots, and the loss of the primary's disk then stopped the stream.

**Cause.** Replay drops a slot when a catalog's rows are cleaned up past its horizon. Rows that had died while the table was an ordinary one were under no horizon.

**Fix.** The option is refused. Only output plugins use it, and clients can have none. A table that has it already must `RESET` it before it is altered, or before a shard is added.
Replicas now also [regain their slots in seconds](faults-in-turn-stop-the-stream.md).

**Test.** `TestNoTableBecomesACatalog`.
