# After a loss of etcd, an added shard's seat can't move (open)

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it shows.** `machine retire` stops the seat, and its successor never starts: "etcd has no credentials". The shard stays on two seats. Only the new machine's `host status` says why, and names `reissue`.

**Cause.** The control plane has an added shard's keys only in etcd, and starts a move without looking for them.

**Left to try.** Start no move of a seat whose keys are missing, and say so in `control status`.

**Test.** No test yet. One that emptied etcd and then asked for the keys showed the refusal in three runs of four. In the other, on a busy machine, the emptied etcd did not answer for two minutes, so that test was not kept.
