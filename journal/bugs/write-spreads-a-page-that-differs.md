# A write spreads a page that differs (open)

**Found by** the developers, who had listed it as a limit.

**How it shows.** A page on the primary has lost a row, but has its right LSN and a valid checksum, as bad memory can cause. The next write to that page replaces it on both replicas.

**Cause.** PostgreSQL logs the whole page with its first change after a checkpoint, and replay takes that image without a look at the old page.

**No fix was built.** The ledger knows only LSNs. A replica would have to compare each image with its own page before it acknowledged the record, and so replay all earlier WAL first. And the image already has the change, which only PostgreSQL's replay could apply to the replica's page.
If a [comparison](comparison-erased-the-only-right-page.md) comes first, the seat that differs saves its page, and gives up the lead.

**Test.** `TestNoWriteSpreadsAPageThatDiffers` is expected to fail.
