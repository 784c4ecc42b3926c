# A restore changed who had granted a privilege

**How it showed.** A privilege that one role had passed on was restored as the owner's own grant, so it outlasted a `REVOKE ... CASCADE` from that role.

**Cause.** pg_dump makes such a grant under `SET SESSION AUTHORIZATION`, which a router refuses, as it does `SET ROLE`. The dump left that line out.

**Fix.** `dump` refuses, and names the grant. `--no-roles` still works.

**Test.** `TestARestoreGivesTheSameCluster`.
