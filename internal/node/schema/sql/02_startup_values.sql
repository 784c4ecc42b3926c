-- A null value has set_config go back to the one that the connection gave at start-up. A backend has those as
-- ordinary settings, so a router also gives them, as JSON, to a statement that may need one.

CREATE OR REPLACE FUNCTION zoneproof.set_config(text, text, boolean) RETURNS text LANGUAGE internal AS 'set_config_by_name';

CREATE OR REPLACE FUNCTION zoneproof.startup_value(name text) RETURNS text STABLE
RETURN nullif(current_setting('zoneproof.startup', true), '')::jsonb ->> lower(name COLLATE "C");

-- As with pg_backend_pid, the planner inlines this body. It does so unless the name is costly or volatile, and routers take only plain ones.
CREATE OR REPLACE FUNCTION pg_catalog.set_config(text, text, boolean) RETURNS text
RETURN zoneproof.set_config($1, coalesce($2, zoneproof.startup_value($1)), $3);
