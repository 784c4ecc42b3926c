# After a rollback to 0.2.0, a dump loaded nowhere

**Found by** an independent tester of the operator's tools. An upgrade to 0.3.0 has it too.

**How it showed.** `dump` succeeded, and its script had `ALTER EVENT TRIGGER zoneproof_...`. `psql` rolled all back, and `load` stopped before the owners and grants.

**Cause.** Later releases give the shards' event triggers other modes, which `pg_dump` writes. Release 0.2.0 leaves out only the triggers' making.

**Fix.** `dump` leaves those lines out, and `load` skips them. For `psql`, take them out of a script that the command of 0.2.0 wrote.

**Cost.** None.

**Test.** `TestHardCases/dumps_of_earlier_releases_load`.
