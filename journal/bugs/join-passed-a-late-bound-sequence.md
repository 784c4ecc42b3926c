# A second shard joined though a default named its sequence as text

**How it showed.** A lone shard had a sharded table with `DEFAULT nextval('s'::text)`, as old schemas have. The check and the join passed. Every insert for the second shard then got 0A000. No answer was wrong.

**Cause.** PostgreSQL records no dependency on a sequence that is named so. It is therefore not interleaved, and only shard 0 has values. The check asks the planner, which is not shown a default that calls only `nextval`.

**Fix.** The shard lists each such default among the join's obstacles. `--accept-refusals` doesn't waive it, since to remove the cast always serves. A key's default and a domain's pass: a router evaluates those.

**Test.** `TestAClusterOfOneShardGrows`.
