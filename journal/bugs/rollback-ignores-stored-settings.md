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
