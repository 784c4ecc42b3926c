# During a rollback to 0.1.0, the change stream lost part of a transaction (partly open)

**How it showed.** A tester of the operator's tools rolled one zone back, and switched over to it while an `UPDATE` of a `DEFERRABLE` primary key was being decoded. The stream had 67,087 deletes and then 132,913 updates,
so the consumer's copy lacked 67,087 rows, with no error.

**Cause.** This release gives such rows a delete and a later insert, and 0.1.0 one update. A decoder resumes inside a transaction by counting lines. The new lines began once every seat was upgraded, and never ended.

**Fix.** A primary that hears from a seat of 0.1.0 records definitions without the deferrable keys again, so both releases decode what follows alike. Until that seat's log has passed this place, the shard is not whole, and a
planned handover is postponed. A failover can't wait for that, so the new definitions come with `rows_changed`. Either release gives that line after every transaction on which they differ.

**Rejected.** Logging such a transaction only whole: a consumer may still be inside it when a seat of 0.1.0 decodes it again. Numbering the lines so that 0.1.0 would start over: release 0167ef1 has today's numbers.

**Cost.** Consumers of such a table take a new snapshot after a rollback to 0.1.0. A shard that has had one waits for a sync of the old seat's log, about 2 s, before it is whole under each new primary.

**Open.** If all seats are rolled back at once, no primary of this release hears of it. Nor does one if the primary is lost while the first seat restarts as 0.1.0, and that seat wins, as a tester of fixes showed.
Only 0.1.0 can then write, and it serves consumers itself. The changelog asks for a new snapshot then, as it does after any upgrade from 0.1.0.

Three fixes were weighed by reading, and none was built. This release's replica can't write the line, and 0.1.0 hears nothing that would make it do so. Refusing that seat a vote would leave the shard with no primary, and
does nothing if all are rolled back. Giving the line after each transaction that moves such a key would ask for a new snapshot every time.

**Test.** `TestARollbackChangesNoLinesOfADeferrableKey` stops the walsender with such a transaction undecoded. Without the fix, the switchover to 0.1.0 went ahead. It also requires the line with `rows_changed`.
`TestAFailoverToARolledBackSeatLosesNoRowUnawares` is expected to fail: a consumer that has a row's delete gets neither its insert nor that line.
