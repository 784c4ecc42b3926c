-- The script that brings a shard of the previous revision to this one: see script_of_roles.
CREATE TABLE zoneproof.last_migration (revision integer PRIMARY KEY, script text NOT NULL);
