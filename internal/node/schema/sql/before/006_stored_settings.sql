-- The rows that pg_db_role_setting would have: see 10_stored_settings.sql. Role zero stands for all.
CREATE TABLE zoneproof.stored_settings (role oid, in_database boolean, config text[] NOT NULL, PRIMARY KEY (role, in_database));

-- Likewise the rolconnlimit and rolvaliduntil of pg_authid. Null is no limit.
CREATE TABLE zoneproof.role_limits (role oid PRIMARY KEY, connections integer, valid_until timestamptz);
