# While the authority was replaced, a door could move no session

**Found by** an independent tester, who followed the manual.

**How it showed.** Between the two reissues, a router's loss closed all its sessions. Afterwards `machine add` was refused.

**Cause.** A ticket had only its router's certificate. The new authority had signed that, and routers still trusted the old one. And the new authority's folder got no `backups.json`.

**Fix.** A ticket now has its router's whole chain. `reissue --new-authority` copies the settings of backups.

**Tests.** `TestTicketsPassBetweenRoutersWhileTheAuthorityIsReplaced` and `TestANewAuthorityKeepsTheSettingsOfBackups`.
