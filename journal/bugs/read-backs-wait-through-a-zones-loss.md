# Some read-backs waited over 10 s on 256 shards (open)

**Found by** [a sale on a full fleet](../decisions/fleet-time.md), in which a zone was frozen for 12 s.

**How it showed.** 259 attempts got no answer in 10 s, and the slowest read-back took 16 s. No other kind of request took over 7 s. All were answered rightly in the end.

**Cause.** Unknown, since the report doesn't say which they were. A tenth of the read-backs are lookups by the asynchronous index, which may ask every shard's replica. One of those may wait for a frozen seat.

**Test.** None shows it at will.
