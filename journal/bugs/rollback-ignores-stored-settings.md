# A rollback to 0.3.1 ignored stored settings

**How it showed.** After `ALTER DATABASE SET`, `ALTER ROLE SET`, `CONNECTION LIMIT` or `VALID UNTIL`, a cluster was rolled back. New sessions began with the usual
defaults, and a role whose password had expired could log in. What was stored was not lost.

**Cause.** Only routers [apply them](../decisions/stored-settings.md), and those of 0.3.1 don't know of them. None could be stored during an upgrade, but nothing stopped a later rollback.

**Fix.** The control plane holds the catalog, as a router does. Before each step towards an image of 0.3.1 it looks there, and halts if it finds any, naming the statements that remove them.
It asks a primary for the catalog when the command comes. If none answers, it goes by the last that it had, since a rollback must work on a cluster that is down.

That alone would have missed the usual case. The manual has the control plane upgraded last, so the one that runs a rollback is often that of 0.3.1.
So nodes now tell routers of an old control plane's link too, and nothing can be stored while there is one.

**Limits.** A setting that commits after a rollback's first step halts it at the next, with a zone on 0.3.1 until it is removed or the upgrade is repeated.
A control plane that is down is not seen. Programs that are replaced by hand pass no check.

**Tests.** `TestNoRollbackPassesStoredSettings`, `TestUpgradeHaltsOnABadImage` and `TestNewFeaturesThroughAnUpgradeARollbackAndARestore`.

## The holes that were left, in 0.4.0

**Found by** an independent tester of known issues, who put 0.3.1 back by hand, and by one of the operator's tools. The second found that a cluster's first `upgrade --rollback` passed
the check too: it goes back to the hosts' own program, whose release no host reports. Both times an expired password logged in.

**Cause.** The check knew a release only by an image's name, and lived in the control plane, which a replacement by hand never asks.

**Fix.** Release 0.4.1 doesn't run beside 0.3.1, so `upgrade` halts before that release whatever is stored, and the control plane no longer reads the catalog for it.
A host whose status lacks `grows_from_one` counts as having such a program installed.

For a start by hand, the shard's own SQL is all that 0.4.1 leaves behind. It now gives a node from before 0.4.0 no verifier of a role that a limit or a stored setting bears on.
It knows such a node by `wal_compression`, which those never set, and which no client can. A router would have used its cached catalog instead, so one with limits is kept under a key that only 0.4.1 reads.

**Not chosen.** A new format for some file would have made 0.3.1 refuse all the data, but 0.4.0 too, and a rollback to that must work.

**Cost.** After a rollback to 0.4.0, such a router fetches its catalog anew, so it admits nobody until a shard answers. A cluster that never ran 0.4.1 keeps the holes.

**Tests.** `TestAReleaseThatWouldIgnoreARolesLimitsAdmitsNobodyAsThatRole`, `TestNoWayBackLeadsToAReleaseThatIsTooOld` and `TestAFirstRollbackHaltsBeforeAHostsOwnProgramThatIsTooOld`.
They replace those above, whose subject is gone.
