# What is left of the stall on 64 shards

**The questions that only many machines can answer.** On [256 shards](fleet-time.md) every shard served again 0.4 s after a zone's loss, yet checkouts waited for 3 to 6 s, and some read-backs for over 10.
One machine shows neither, since it has no slow hosts and no tunnel. So: which requests wait longest, and for what? Do the shorter holds keep moves off slow machines from stalling a sale with no fault?
And do this round's changes to doors, routers and nodes hold there? A quarter of the full fleet should show all three. Eight small machines rehearse the scripts first.

**A further question.** A read on a replica takes 7 ms there when idle, and 17 at half load. Is that the network, or our own waiting for batches and threads? Only real hosts wake so slowly. 16 shards on 18 machines, with the same load on each, can tell.
