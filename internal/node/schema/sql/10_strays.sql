-- Under an earlier release, deferred triggers and an index's functions ran with no check. Such code
-- could change its owner's role on one shard. That must not keep everyone's DDL from passing its checks.

-- Takes back what no DDL could have done. Whatever else has changed is accepted, for DDL to deal with.
-- Call it only in a transaction that has itself changed nothing.
CREATE OR REPLACE FUNCTION zoneproof.undo_strays() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (TABLE zoneproof.role_violations) THEN
        DELETE FROM pg_db_role_setting WHERE setrole NOT IN (SELECT oid FROM pg_authid WHERE rolsuper);
        UPDATE pg_database SET datconnlimit = -1 WHERE datconnlimit >= 0;
        UPDATE pg_authid SET rolconnlimit = -1 WHERE rolconnlimit <> -1;
        UPDATE pg_authid SET rolvaliduntil = NULL WHERE rolvaliduntil <> 'infinity';
        UPDATE pg_authid SET rolpassword = NULL WHERE NOT starts_with(rolpassword, 'SCRAM-SHA-256$');
    END IF;
    UPDATE zoneproof.ddl SET fingerprint = zoneproof.fingerprint();
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.undo_strays FROM PUBLIC;
