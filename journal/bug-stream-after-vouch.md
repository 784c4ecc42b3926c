# After a vouch, the change stream lacked new writes and showed lost ones

**How it showed.** A tester of clients vouched for old disks, and wrote until the WAL had passed its former end. A consumer that resumed from its saved position got 199,980 of 200,000 new rows, and no error.
A seat that had been down during the vouch came back with its longer change log, and gave every new consumer the same gap, and 100,000 rows that the table didn't have.

**Cause.** A position was a bare LSN. A vouch can lose the end of the WAL, whose LSNs are then written again, and neither a position nor a log said which WAL it meant.

**Fix.** Before it serves, a primary that a vouch may have elected records an *era* in the shard: the LSN at which its epoch begins, and a base. Consumers know each LSN from there on as the base plus its distance from that start.
Logs and decoders keep bare LSNs. Each seat saves the eras of its log, and at the start of a term drops a log that reaches past the place where they and the shard's part.
A vouch for a primary that already waits, because its pages are ahead of its log, now makes the same records as one before an election. It had made none.

**Proof, for rules 14 and 15.** The record is in the WAL before the epoch's first round of the gate, so every seat on duty has it, and a history has exactly the eras that it went through. Two histories are the same below
the first start at which their lists differ. From there on one shows bare LSNs or an older era's positions, and the other those of an era whose base is above them. So a position that maps to an LSN and back under the shard's eras
follows only changes that the shard has, and any other gets 72000. A vouch that lost nothing refuses nobody, since a consumer has only durable positions, and those are below the start.

**What the proof assumes.** If a vouch loses an earlier vouch's record, only the clock puts the new base above the lost one, as with the catalog's versions. And if a winner dies between its promotion and the record, the next one
starts the era at its own epoch, a few records later. A consumer that stopped within those bytes of the lost WAL is then not refused, though it misses no new write.

**Rejected.** Shifting the positions in the log itself: after a rollback, an earlier release would start decoding at an LSN that the WAL never reaches. Naming the era only in a position between transactions: a line's position
would still pass if the new WAL had a commit at the same place, which like transactions make likely. Moving the WAL on: nobody knows how much was lost. Cutting a log instead of dropping it: more code, for a seat that can fetch a peer's.

**Cost.** One query at the start of each term. After a vouch, a node rewrites the position of each line that it serves, and reads a large row once more. Neither was measured. An earlier release refuses the shifted positions, so
a consumer needs a new snapshot after a rollback, even if the vouch lost nothing. If the vouched seat's own log is past its WAL and no peer has one, the stream halts until an operator restarts it.

**Tests.** `TestTheStreamHasNoGapAfterAVouch`. Without the fix, the lost position got no error, and the returning seat gave the lost keys and lacked ten new ones. `TestNoEraGivesAnothersPositions` has the arithmetic.
