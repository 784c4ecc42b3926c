-- A user's deferred trigger runs inside the commit, and may store an indexed value (rule 21).
-- So such a commit waits after its last trigger, until the node knows that the entries are durable.

-- Comes just before the seal, and tells the node if the commit will wait. The record
-- of DDL ignores the snapshot, but release 0.1.0 kept none.
CREATE OR REPLACE FUNCTION zoneproof.plan_wait_for_entries() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
BEGIN
    IF pg_current_xact_id_if_assigned() IS NULL THEN
        RETURN;
    END IF;
    PERFORM FROM zoneproof.own_locks WHERE mode = 'RowExclusiveLock' AND (zoneproof.recent_ddl() -> 'deferring' ? relation::text
        OR relation IN (SELECT relid FROM zoneproof.deferring_tables));
    IF FOUND THEN
        PERFORM set_config('zoneproof.awaits_entries', 'on', true);
        RAISE INFO SQLSTATE 'ZP022' USING MESSAGE = 'the commit will wait for entries';
    END IF;
END $$;
