# An empty or old etcd left a zone on the wrong image

**How it showed.** With etcd lost during an upgrade, a rollback reported success and left zone a on the new image. With an etcd from the time of an upgrade, the
control plane deployed a rolled-back image again, unasked.

**Cause.** Only etcd knew what had run before, and whether the upgrade was still wanted.

**Fix.** The topology decides both. A new field was ruled out: a process of an earlier release would drop it, and then hold a version with another digest. But the list of
staged images already has the upgrade's image and then those of a rollback, so a repeated command recovers them. A rollback or a halt repeats the first image at the
end of that list. Each command writes the list before it writes etcd, and a record that disagrees with the list is halted.

**What remains.** If zones ran different images before the upgrade and etcd is lost, those already upgraded go back to the first of them. A halt while most nodes are
out of reach is known only to etcd. A rollback that an earlier release's control plane began is halted by this one, and must be given again.

**Tests.** `TestARollbackAfterEtcdIsLostTakesEveryZoneBack`, `TestAnOldEtcdRestartsNothing` and `TestAnOldRecordIsNotRolledBack`.
`TestARollbackAfterEtcdIsLostTakesEachZoneToItsOwnImage` shows the first of what remains, as an expected failure.

**A rollback could not go on.** An independent tester of the operator's tools emptied etcd during a rollback. The repeated command was refused, and the zones stayed on two releases.
The list's mark now shows that a rollback has begun, and such a one goes on (`TestARollbackGoesOnAfterEtcdIsLost`).
