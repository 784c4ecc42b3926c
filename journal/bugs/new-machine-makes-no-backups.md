# A replaced machine stopped the backups

**Found by** an independent tester of the operator's tools, in release 0.3.0.

**How it showed.** A machine was reinstalled by the manual. Once a primary was there, the cluster's newest restorable moment stood still. `status` did say so.

**Cause.** Only `init` wrote `backups.json`, and `machine add` had no copy to give.

**Fix.** `init` also puts it beside the authority's key, and `machine add` copies it from there. If it is missing and the cluster makes backups, the command says what to copy, and lists no machine. The settings may hold the storage's secret, so the control plane doesn't pass them on.

An independent tester of this fix found that an outdated copy sent the new machine's backups to a former place. So primaries report a digest of their settings, and the command refuses a copy that matches none.

**Cost.** One step for clusters that were made earlier.

**Test.** `TestANewMachineGetsTheSettingsOfBackups`.
