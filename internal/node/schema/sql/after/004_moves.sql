-- A step mutes triggers, and still runs the functions of users' checks.
ALTER EVENT TRIGGER zoneproof_before_ddl ENABLE ALWAYS;
