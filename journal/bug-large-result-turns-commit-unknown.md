# A commit that was proved applied got 08007 if its result was over 2 KiB

**How it showed.** An `INSERT ... RETURNING` of 3,000 bytes committed as its primary died. The router found its tag, but had no result to give.

**Cause.** Only a result of up to 2 KiB was written to the WAL with the tag.

**Fix.** The node keeps all the output that it has not sent, which is under 32 KiB. If it has sent some, it commits only once the router has credited that, so the router can append what was kept. A router of an earlier release would
take the rest for the whole, so for one of those a result that came in parts is still not kept.

**Cost.** Up to 32 KiB more WAL for a write that returns rows. One that returns more holds its locks for a further round trip to its router.

**What is left.** A `SELECT` whose function writes is sent together with its commit, so its result is not kept, and it can still end as 08007.

**Tests.** `TestATagKeepsAllOfTheResultThatItsRouterMayLack` in `node/serve`, and `TestAKeptResultCompletesThePartThatCame` in `router/txn`.
