# A rollback to 0.3.1 ignores stored settings

**How it shows.** After `ALTER DATABASE SET`, `ALTER ROLE SET`, `CONNECTION LIMIT` or `VALID UNTIL`, a cluster is rolled back. New sessions begin with the usual
defaults, and a role whose password has expired can log in. What was stored is not lost.

**Cause.** Only routers [apply them](../decisions/stored-settings.md), and those of 0.3.1 don't know of them. None can be stored during an upgrade, but nothing stops a later rollback.

**Cure.** Primaries could report that they have any, and the control plane refuse the rollback until they are reset, as it [once did for a shard's format](rollback-past-a-spanning-constraint.md).

**Test.** `TestNewFeaturesThroughAnUpgradeARollbackAndARestore`, as an expected failure.
