# A computed `SET CONSTRAINTS` reached one shard

**Who found it.** It was a known limit of [an earlier fix](set-constraints-in-code.md), which a reviewer then showed.

**How it showed.** A function ran that command from a table's row. Another shard still fired its trigger at once, and committed a total that PostgreSQL rejects.

**Cause.** Routers looked for the words in code, statements and parameters.

**Fix.** The node sees the tree of all dynamic SQL. If one is that command, it sets `zoneproof.set_constraints`, which the router reads in the check that follows such a statement anyway. The transaction is then kept to one shard.
It is refused too if a foreign key that spans shards has checks pending. The search for the words stays, for nodes of earlier releases.

**Test.** `SET CONSTRAINTS`, in `TestCodeReachesNoFurtherThanItsShard`.
