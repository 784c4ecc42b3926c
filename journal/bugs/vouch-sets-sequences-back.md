# A vouch that lost writes set sequences back

**What remains is a [stated limit](../../docs/promises.md#assumptions).** [The review](../decisions/limits-or-bugs.md) says why.

**How it showed.** A tester of the operator's tools wiped two seats of shard 0, and vouched for the third, which lacked the last writes. A serial key was then given again, though its row was safe on shard 1.

**Cause.** A sequence's position is among the lost writes. The values that were drawn are on other shards, or with clients.

**Fix.** A vouch accepts a loss if both other seats have lost data, or if the seat's own mark or pages prove its disk old. The primary that follows then uses up its sequences before it serves, so PostgreSQL itself
refuses every draw until the owner has set them. `status` names them, with where they stood. A draw for several shards fails at once on a part that is used up, or the others would try to catch up with it.

**Rejected.** A leap: nothing that survives bounds the lost draws. Stopping them after every vouch: the usual one is for a rebooted seat whose disk is current, and is there to bring writes back.
So a false word that a disk is current still sets them back, as it loses any other write.

**Still open.** A sequence that cycles is not stopped, so it repeats values before its turn. No position stops it, and to drop its `CYCLE` on one shard would make the catalogs differ.
Nor is one that a prepared transaction has altered, whose lock would keep the shard from serving.
A primary of an earlier release stops none.

**Cost.** Inserts that draw on that shard fail until the operator acts, even if nothing was lost. Without a vouch, one look at the catalog when a primary begins.

**Tests.** `TestNoKeyIsGivenAgainAfterAVouch`, which got a key from the old position without the fix, and `TestAVouchForARebootedSeatStopsNoSequence`. `TestNoValueOfACycleIsGivenAgainAfterAVouch` checks the stated limit.
