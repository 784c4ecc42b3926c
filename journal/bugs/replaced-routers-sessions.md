# `pg_stat_activity` silently lacked a replaced router's sessions (partly open)

**Symptom.** During an upgrade, clients that stayed on a router's old process were missing, with no warning.

**Cause.** A question reaches only the newest process at a router's address.

**Fix.** That process looks for a live sibling's socket in their folder, and the asker warns as it does for a silent router. The sessions are still not listed: an old release has no way to be asked.

**A silent router's clients can't be listed.** A router that is dead has none, and one that is paused or slow keeps them. Both look the same to all other processes, so any list is wrong in one case.
An error would be true, but would take the view away whenever a zone is down. The warning names the router. To ask a replaced process through its sibling's socket is possible for later releases, and was not built.

**Tests.** `TestUpgradeAndRollbackCauseNoError` in `internal/host`. `TestStatisticsAreTheClusters/a_silent_router's_client` is expected to fail.
