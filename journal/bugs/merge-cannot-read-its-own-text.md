# A query across shards can't read some values back (partly open)

**Found by** an independent tester of recent fixes, who also saw it on the code before them.

**How it shows.** Under `xmloption = document`, a join or a merge of `xml` fragments gets 2200M. One of an empty `seg_inter` gets 22023. PostgreSQL answers both. No wrong row is given.

**Cause.** Values pass between steps as text, and these types' input refuses that text.

**Fix.** A query reads a column of type `xml` back with `XMLPARSE(CONTENT ...)`, which no setting changes.

**Still open.** Fragments inside an array, a row or a domain, and those that a write takes from other shards, are still read by a cast. A function of the shards' that sets `xmloption` would cure that, but an earlier release's shards lack it.
No text at all stands for an empty `seg`, and its type has no binary form.

**Cost.** None that was measured.

**Tests.** `TestWrittenStatements/values_that_print_alike`. The last steps of its two subtests are expected to fail.
