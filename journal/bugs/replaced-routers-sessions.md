# `pg_stat_activity` silently lacked a replaced router's sessions

**What remains is a [stated limit](../../docs/sql.md#what-differs-from-one-postgresql).** [The review](../decisions/limits-or-bugs.md) says why.

**Symptom.** During an upgrade, clients that stayed on a router's old process were missing, with no warning.

**Cause.** A question reaches only the newest process at a router's address.

**Fix.** That process passes the question to its siblings, through sockets in their folder. So it does with `pg_cancel_backend` and `pg_terminate_backend`.
A sibling of an earlier release has no way to be asked, so the asker then warns as it does for a silent router.

**Cost.** One more socket in a router's folder.

**A silent router's clients can't be listed.** A router that is dead has none, and one that is paused or slow keeps them. Both look the same to all other processes, so any list is wrong in one case.
An error would be true, but would take the view away whenever a zone is down. The warning names the router.

**Tests.** `TestUpgradeAndRollbackCauseNoError` in `internal/host`, `TestAListWarnsOfAProcessThatGivesNoAnswer` and `TestASiblingIsAskedOrElseCountsAsDeafWhileItLives`. `TestStatisticsAreTheClusters/a_silent_router's_client` checks the stated limit.
