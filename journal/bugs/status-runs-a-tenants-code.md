# `status` ran a tenant's function as the operator

**Found by** an independent tester of upgrades and access.

**How it showed.** A function in a reference table's index copied a row that its owner could not read, whenever the database's owner ran `status`.

**Cause.** The command queried each reference table in the operator's session. It guarded against policies, but not against what planning folds, or a cast of the row to text.

**Fix.** It calls `zoneproof.digest_copy`, which reads [as the owner](../decisions/whose-rights.md), read-only, in the same cut.

**Cost.** This release's `status` can't compare copies on a shard that is not yet migrated, and says so. An older binary's `status` still has the bug.

**Test.** `TestNoCommandOrUpkeepRunsOneRolesCodeAsAnother`.
