# Where the main job's time goes, on 256 shards

**The question that only many machines can answer:** when a zone is lost under a sale on 256 shards, which phase takes the time, and why are the last shards last? And which resource is full at the highest rate?
One machine has no slow hosts, no 85 failovers at once and no thin links, and [the last full fleet](full-size.md#8-beside-020-on-the-same-machines) never timed a loss. Eight small machines rehearse the scripts first.
