# `backup expire` freed nothing in a bucket with versioning

**Found by** an independent tester, who turned versioning on as the manual advises.

**Cause.** There, a delete that names no version only hides the file. Each head that was stored again, every 3 s, stayed too.

**Fix.** `expire` deletes the versions of files that were removed over `--keep` ago, and those of heads that were replaced that long ago (`store/versions.go`).
Nodes can't delete, so a file that one overwrites keeps its good version until it expires. Nothing is deleted while the survey finds a flaw.

| Other options | Why not |
|---|---|
| Delete a file's versions at once | `expire` believes heads, which any node can overwrite. One false head would then destroy the backups for good |
| Have the manual give a lifecycle rule, and warn without one | Every user must act. The rule also deletes the good version of an overwritten file |
| Fail if the credentials may not delete versions | Daily jobs with narrow credentials would begin to fail, even with no versioning. They get a warning |

**Cost.** Such a bucket holds files for twice `--keep`.

**Test.** `TestOnlyVersionsThatWereHiddenBeforeTheHorizonAreRemoved`.
