# One slow machine

On [a rented fleet](full-size.md), hosts withheld a median of 11% of the CPU, and 68% at worst. The median machine was 44% busy when
the fleet stopped keeping up, and a zone's loss stalled checkouts for 2 to 37 s.

`dev bench --only uneven` is that fleet in small. With a zone down, a shard's one replica got every replica read, while every commit
waited for it. So a replica that is far shorter of cores than its primary now sheds its reads.
