-- PostgreSQL may crash when it decodes a commit that has deleted a row in the midst of an INSERT ON CONFLICT.
-- Only code that an index runs can do that, and only the WAL shows it. These tell the node when to look there.

CREATE OR REPLACE VIEW zoneproof.writing_functions (function) AS
SELECT p.oid FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE pronamespace <> 'zoneproof'::regnamespace
    AND (provolatile = 'v' OR proname = 'populate_record' -- hstore's, which runs domains' checks with no cast
        OR CASE WHEN p.oid < 16384 THEN proparallel <> 's' ELSE lanname NOT IN ('c', 'internal') END);

CREATE OR REPLACE FUNCTION zoneproof.calls_writing_function(tree text) RETURNS boolean
STABLE RETURN EXISTS (SELECT FROM regexp_matches(tree, 'funcid (\d+)', 'g') AS called
    WHERE (SELECT true FROM zoneproof.writing_functions WHERE function = called[1]::oid));

-- Has a table for each such index, finished or not. Any expression might reach a domain's check, and any GiST index a range's difference.
-- A cast to a domain counts even with no such check, since that may have been dropped after an open transaction ran it.
CREATE OR REPLACE VIEW zoneproof.indexed_by_code (relid) AS
SELECT indrelid FROM pg_index
WHERE indexrelid >= 16384 AND (
    (indexprs IS NOT NULL OR indpred IS NOT NULL) AND (zoneproof.calls_writing_function(concat(indexprs, indpred)) OR concat(indexprs, indpred) ~ '[{]COERCETODOMAIN '
        OR EXISTS (SELECT FROM pg_constraint WHERE contypid >= 16384 AND zoneproof.calls_writing_function(conbin::text)))
    OR EXISTS (SELECT FROM pg_range WHERE (SELECT true FROM zoneproof.writing_functions WHERE function = rngsubdiff))
        AND (SELECT amname <> 'btree' FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE c.oid = indexrelid));

-- Comes before the seal. Returns the id of a transaction whose WAL must be read, or else nothing. If deferred triggers
-- may yet run code, the commit will stop after them, as it does for entries, and the word 'defers' follows.
CREATE OR REPLACE FUNCTION zoneproof.suspect_tangle() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' SET jit = off AS $$
DECLARE
    writer xid8 := pg_current_xact_id_if_assigned();
    written oid[];
    -- The catalogs may not show an index or a trigger that was there.
    blind boolean := current_setting('transaction_isolation') <> 'read committed' OR pg_stat_get_xact_tuples_deleted('pg_index'::regclass) > 0;
    defers boolean;
BEGIN
    IF writer IS NULL THEN
        RETURN '';
    END IF;
    written := ARRAY(SELECT relation FROM zoneproof.own_locks WHERE mode = 'RowExclusiveLock');
    defers := zoneproof.may_defer_code() AND (blind OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (written) AND tgdeferrable));
    IF defers THEN
        IF NOT blind AND NOT EXISTS (TABLE zoneproof.indexed_by_code) THEN
            RETURN '';
        END IF;
        PERFORM set_config('zoneproof.awaits_entries', 'on', true);
    -- To truncate or drop a table clears its count.
    ELSIF NOT zoneproof.may_have_changed_catalogs() AND pg_stat_get_xact_tuples_deleted('pg_class'::regclass) = 0
        AND NOT EXISTS (SELECT FROM unnest(written) AS relid WHERE pg_stat_get_xact_tuples_deleted(relid) > 0) THEN
        RETURN '';
    ELSIF NOT blind AND NOT EXISTS (SELECT FROM zoneproof.indexed_by_code WHERE relid = ANY (written)) THEN
        RETURN '';
    END IF;
    PERFORM set_config('idle_in_transaction_session_timeout', '0', true); -- the wait is not the client's doing
    RETURN concat_ws(' ', writer::xid, CASE WHEN defers THEN 'defers' END);
END $$;
