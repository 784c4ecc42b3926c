# A rollback restarted everything on the new release, and said that it was done

**Found by** a tester of the operator's tools, who followed the manual: upgrade, install the new package, then `--rollback`.

**Cause.** Before its first upgrade a cluster runs the hosts' own binary, and that is all that a rollback records. The package replaces that binary.

**Fix.** A host reports whether its own binary is that of an image. A rollback that would come back to the upgrade's binary halts at once, and says to give the earlier release as `--image`.

**Not possible.** To keep the earlier binary: the hosts that could have done so are of the earlier release.

**Limit.** It takes hosts and a control plane of this release, which the manual has restarted with the package.

**Test.** `TestARollbackToAProgramThatIsGoneHalts` in `internal/host`.
