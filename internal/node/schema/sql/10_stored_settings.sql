-- What ALTER ROLE SET and ALTER DATABASE SET store must not stay in pg_db_role_setting. PostgreSQL would give it to each new backend, the node's
-- own included, while routers take all backends to have the same defaults. So the rows are there only while such a statement runs.
-- Routers find them in the catalog, and apply them at each login (journal/decisions/stored-settings.md).
-- The same goes for a role's CONNECTION LIMIT and VALID UNTIL.

-- Routers write this in the place of pg_db_role_setting. It is no view, since pg_dump forbids itself those.
CREATE OR REPLACE FUNCTION zoneproof.db_role_settings() RETURNS SETOF pg_db_role_setting STABLE SECURITY DEFINER
BEGIN ATOMIC
    TABLE pg_db_role_setting UNION ALL
    SELECT CASE WHEN in_database THEN oid ELSE 0::oid END, role, config COLLATE "C" FROM zoneproof.stored_settings, pg_database WHERE datname = current_database();
END;

CREATE OR REPLACE FUNCTION zoneproof.is_storing_settings() RETURNS boolean STABLE
RETURN coalesce(zoneproof.own_current_setting('zoneproof.stores_settings', true) = 'on', false) OR zoneproof.repeats_lost_ddl();

CREATE OR REPLACE FUNCTION zoneproof.lend_settings() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    WITH lent AS (DELETE FROM zoneproof.stored_settings RETURNING *)
    INSERT INTO pg_db_role_setting SELECT CASE WHEN in_database THEN oid ELSE 0 END, role, config FROM lent, pg_database WHERE datname = current_database();
    WITH lent AS (DELETE FROM zoneproof.role_limits RETURNING *)
    UPDATE pg_authid SET rolconnlimit = coalesce(connections, -1), rolvaliduntil = coalesce(valid_until, rolvaliduntil) FROM lent WHERE oid = role;
END $$;

-- It leaves those of another database to role_violations.
CREATE OR REPLACE FUNCTION zoneproof.recall_settings() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    WITH recalled AS (
        DELETE FROM pg_db_role_setting WHERE setrole NOT IN (SELECT oid FROM pg_authid WHERE rolsuper)
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        RETURNING *)
    INSERT INTO zoneproof.stored_settings SELECT setrole, setdatabase <> 0, setconfig FROM recalled;
    WITH recalled AS (
        UPDATE pg_authid SET rolconnlimit = -1, rolvaliduntil = CASE WHEN rolvaliduntil = 'infinity' THEN rolvaliduntil END
        WHERE rolconnlimit <> -1 OR rolvaliduntil <> 'infinity'
        RETURNING oid, nullif(old.rolconnlimit, -1), nullif(old.rolvaliduntil, 'infinity'))
    INSERT INTO zoneproof.role_limits TABLE recalled;
    PERFORM zoneproof.relist('', '{""}');
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.lend_settings, zoneproof.recall_settings FROM PUBLIC;
