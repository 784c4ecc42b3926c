# The router believed a setting for a role

**Found by** independent testers of access, in release 0.4.0.

**How it showed.**

- Any login could run every operator's command, by adding `options=-c role=OWNER` to its URL. One that logged in during a failover could read the change stream so too.
- A session that had run `SET ROLE` kept the stream and those commands after a `REVOKE`, and after its login was dropped.
- When the role that it had set was renamed and another took the name, it read the other's rows under row security.
- A router that was paused during a `REVOKE` served the revoked role once more. A dropped role could still `LISTEN`.
- `SET ROLE` to an operator with no password gave no rights, and a session whose role was revoked could not set another.
- A session's advisory lock ran as the login, so two workers of one role both got `pg_try_advisory_lock(hashtext(current_user))`.

**Cause.** `State.Role` made a role from the text of the setting, and counted on a backend to object. These calls use none, and carry no catalog version for a shard to refuse.

**Fix.**

- The catalog lists each role that another may take, with its members (`catalog.Group`). Only `Catalog.Acting` makes the type that the operators' functions and the stream accept.
- The setting has the catalog version of its `SET ROLE`, which a door's bookmark carries. Each statement is refused if the name has changed hands since, or the membership is gone.
  What leads to another role is let through, and asks its questions as the login.
- A backend's yes to `SET ROLE` is no longer cached. An open transaction's backend could give it by old grants, for all of a router's sessions.
- A session that moves keeps a stored role that it has lost. Before, `RESET ROLE` then gave the login's rights.
- These calls, `LISTEN` and `SET ROLE` first have a primary confirm the catalog. [A decision](../decisions/checks-without-a-backend.md) lists what each does when none can.
- The holder of advisory locks takes the role too.

**In an upgrade.** A node of 0.4.0 drops the groups, even from a migrated shard. A router counts such a catalog as of revision 6, and so reads it again from an upgraded node.
Until then backends check `SET ROLE`, and a session that has set a role gets 40001 for the stream and the operators' functions. A router of 0.4.0 keeps its bugs until it is replaced.

**Cost.** A round trip to a primary and its probe of a replica, which concurrent callers share, for each of those calls. `SET LOCAL ROLE`, and any `SET ROLE` that reads replicas, pay none:
on a router that lags, a revoked role is then refused by the next statement. With no primary, the first command waits half a second.

**Not taken.** Asking a backend at each call needs no new format, but then `status` and `vouch` would not work for a role that is set, just when they are needed.

**Gaps in the fix.** An independent tester ran `SET ROLE` after DDL that a savepoint had undone. It was dated by a version that this commit never made, so the session followed the name through the next DDL.
Only DDL that is kept counts now. `SET ROLE ''` had also come to succeed, and gets 22023 again.

**Still open.** A router that lags dates `SET LOCAL ROLE`, or a `SET ROLE` that reads replicas, by its old catalog. If the role has just been dropped and made again, the next statements get 42501 until it is set again.
The role could stay undated until a shard has accepted a request's catalog.

**Tests.** `TestOnlyAMemberActsAsARole`, `TestACatalogThatLostItsGroupsProvesNoRole` and `TestSetRoleMeansTheRoleThatHasTheNameThen`, whose subtest is expected to fail.

## The fix closed a migration's session

**Found by** an independent tester of that fix. A migration held an advisory lock, made a role and took it, all in one transaction, and took another lock. The backend that holds a session's locks
can't see that role, so its `SET ROLE` failed, and the locks went with it. After DDL, a role that the committed catalog doesn't prove is now kept from that backend, and a lock whose key asks for
the current role gets 0A000. `for advisory locks`, in `TestOnlyAMemberActsAsARole`, shows it.
