# A query reads a page whose write was lost

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**Found by** the developers, who had listed it as a limit.

**How it shows.** Under a file system with no checksums, a disk gives back an old or zeroed page. Queries read it until a scrub gets there, and what a client writes elsewhere because of it stays. A move's step that reads it leaves those rows behind.
If the page was [not pinned](lost-writes-that-no-ledger-sees.md) and changes again, the loss is never found.

**Cause.** The page's checksum is valid, and PostgreSQL takes a page of zeros for a new one.

**Why no fix is possible here.** A node doesn't see PostgreSQL's reads, and PostgreSQL 18 has no hook for them. What is left is to run each statement on two seats, and a replica can run no write.
[The ledger](../decisions/ledger.md) stops writes to the page, and [rewrites and builds](rewrite-drops-a-zeroed-page.md) are scrubbed.

**What to do.** Keep the data on a file system with checksums, which turns the read into an error.

**Test.** `TestNoQueryReadsAStalePage` checks the stated limit.
