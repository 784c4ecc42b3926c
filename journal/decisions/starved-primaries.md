# A starved primary, with a zone down

On [256 shards](fleet-256.md), one winner had 60% of its CPU withheld and two of the hottest rows. It kept the lead for 30 s, and checkouts took 6.2 and 12.8 s.
