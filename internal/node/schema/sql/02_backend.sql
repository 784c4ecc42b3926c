-- The process that really runs the statement, as PostgreSQL's log names it. Our own code must use this one.
CREATE OR REPLACE FUNCTION zoneproof.backend_pid() RETURNS integer LANGUAGE internal STABLE PARALLEL RESTRICTED AS 'pg_backend_pid';
