# Open: pages that are ahead of a lost log can still reach clients

Both cases need a primary's disk to lose or damage WAL that it had called durable, and that no other seat has. A change that never committed can then show once its transaction's id is given out again.

**No other seat can take over.** A [doubted winner](bug-doubted-winner-served.md) serves if both peers are sick or gone, or if neither has taken over within a minute. A seat that copies it takes its pages, and is not doubted.
It copies at once if the third seat is empty, sick, silent or diverged, and otherwise after a minute.
It could refuse for good instead. But an ordinary power cut also leaves doubt, and a replica may be unable to start until a router has settled a prepared transaction, which takes a primary that serves.

**Nothing shows the loss.** The end of the WAL reads as zeros, above the mark, with no reboot. That looks like any kill, so the seat follows in place. Reading every page would find it, but each planned failover
ends in such a kill, and with a zone down the shard would wait for that reading.

`TestPagesAheadOfALostLogNeverReachClients` is expected to fail.
