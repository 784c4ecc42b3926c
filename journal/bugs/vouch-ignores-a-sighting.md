# `vouch` knew nothing against a disk that its router had seen past

**Found by** an independent tester of the core.

**How it showed.** One replica lagged while 50 orders were confirmed. The primary was then lost, and the other replica came back from a snapshot. `vouch --zone` said "nothing known".
The orders vanished with no alarm, and their serials were given again.

**Cause.** The evidence, and the node's own judgement, compared only epochs. The router's [sighting](../decisions/sightings.md) was not used, and the vouch then made it void.

**Fix.** A durable position is on one of any two disks. If two seats answer and both end before the sighting, `vouch --zone` passes the shard over. A vouch that names the shard then counts as a loss, and so stops its sequences.

**A first fix fell short.** The tester's case still failed, since its operator used a router that had served no write. Primaries told routers of the durable position only once a megabyte. They now do so within a second too.

**What stays.** If only one seat answers, it may just be the one that lagged, and the operator's word stands.

**Test.** `TestAVouchHeedsWhatItsRouterHasSeen`.
