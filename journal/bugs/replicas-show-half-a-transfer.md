# A read of several replicas can show half of a transfer (open)

**Found by** the developers, who took it for a limit. An independent tester of the known list then showed it in release 0.3.0.

**How it shows.** A sum over two shards, read from replicas without the writer's token, gives a total that never existed.

**Cause.** Replicas take no [cut](../decisions/replica-order.md).

**Left to try.** Have each replica say which commits across shards are near its snapshot, and go to the primaries unless they agree.

**Test.** `TestWhatShardsDecideAlone/a_transfer_on_replicas` is expected to fail.
