# A query across shards can't read some values back (open)

**Found by** an independent tester of recent fixes, who also saw it on the code before them.

**How it shows.** Under `xmloption = document`, a join or a merge of `xml` fragments gets 2200M. One of an empty `seg_inter` gets 22023. PostgreSQL answers both. No wrong row is given.

**Cause.** Values pass between steps as text, and these types' input refuses that text.

**No fix was tried,** for want of time.

**Tests.** Two subtests of `TestWrittenStatements/values_that_print_alike` are expected to fail.
