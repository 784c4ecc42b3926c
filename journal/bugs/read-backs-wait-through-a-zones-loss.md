# Some read-backs waited over 10 s on 256 shards

**Found by** [a sale on a full fleet](../decisions/fleet-time.md), in which a zone was frozen for 12 s.

**How it showed.** 259 attempts got no answer in 10 s, and the slowest read-back took 16 s. No other kind of request took over 7 s. All were answered rightly in the end.

**Cause.** On [64 shards](../decisions/fleet-64.md), every such request was a lookup by the asynchronous index. Just after a failover, a seat could not say that its log had no recent commit across shards, so lookups asked every primary.

**Fix.** [A seat now knows that through a failover](../decisions/replica-order.md#calm-outlasts-a-failover). In six later sales on 64 shards no read-back timed out. 256 shards have not run since.

**Test.** `TestCalmOutlastsAFailoverOnlyIfNoRecordWasMissed`.
