-- Only routers apply stored settings and roles' limits, and those from before 0.4.0 know of neither. They speak to no later node, so a node of
-- theirs is told no password that either bears on. Such a node shows by its settings: it compresses no WAL.
CREATE OR REPLACE FUNCTION zoneproof.limits_would_hold(login oid) RETURNS boolean STABLE
RETURN current_setting('wal_compression') <> 'off' OR NOT (
    EXISTS (SELECT FROM zoneproof.role_limits WHERE role = login) OR EXISTS (SELECT FROM zoneproof.stored_settings WHERE role::oid IN (0, login)));
