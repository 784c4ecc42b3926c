# The peak on 256 shards

**The questions that only many machines can answer.** What is the highest rate that 256 shards keep up with through a zone's loss, with no control plane, and how long is its stall? Which resource is full above it?
[64 shards](fleet-64.md) kept up with 150,000 requests a second, and what they showed has been mended. They can't show 85 failovers at once, routers with 768 links each, or whether the rate grows with the shards.

The [last full fleet's](fleet-time.md) surviving routers were 80% busy at 300,000, so this one has 60 of 8 cores, not 66 of 4. The rest is the same: 144 machines for nodes and 40 for applications. Eight small machines rehearse the scripts first.
