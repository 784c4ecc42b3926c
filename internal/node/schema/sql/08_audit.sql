-- The audit of scans. A router reads code to choose its shard, but may have read other code than what runs. So wherever
-- no use of a table was foreseen, the shard samples its counters before and after, and refuses if one has risen
-- (journal/decisions/auditing-scans.md). Unlike locks, counters outlast an exception handler.

-- This backend's counters of a table and of each of its indexes. The snapshot may hide an index that the record of DDL has.
CREATE OR REPLACE FUNCTION zoneproof.reads_of(relation oid) RETURNS TABLE (scanned oid, reads bigint) STABLE ROWS 3
BEGIN ATOMIC
    SELECT id, zoneproof.own_pg_stat_get_xact_numscans(id) + zoneproof.own_pg_stat_get_xact_blocks_fetched(id) FROM (
        SELECT relation
        UNION SELECT indexrelid FROM pg_index WHERE indrelid = relation
        UNION SELECT jsonb_array_elements_text(zoneproof.recent_ddl() -> 'indexes' -> relation::text)::oid) AS parts (id);
END;

-- Those of the tables of which this shard has only a part, or nothing.
CREATE OR REPLACE FUNCTION zoneproof.partial_reads() RETURNS TABLE (relid oid, sharded boolean, scanned oid, reads bigint) STABLE
BEGIN ATOMIC
    SELECT relid, key IS NOT NULL, scanned, reads FROM zoneproof.placements, zoneproof.reads_of(relid)
    WHERE zoneproof.shard_count() > 1 AND (key IS NOT NULL OR NOT copied AND zoneproof.this_shard() <> 0) AND reads > 0;
END;

CREATE OR REPLACE FUNCTION zoneproof.sample_reads() RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(scanned, reads), '{}') FROM zoneproof.partial_reads());
END $$;

CREATE OR REPLACE FUNCTION zoneproof.read_since(sample jsonb) RETURNS TABLE (relid oid, sharded boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT p.relid, p.sharded FROM zoneproof.partial_reads() p WHERE reads > coalesce((sample -> scanned::text)::bigint, 0);
END $$;

-- A plan may have folded what the code read into a constant, and would then give that again with no scan.
CREATE OR REPLACE FUNCTION zoneproof.refuse_read(relation oid, reader text, hint text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DISCARD PLANS;
    RETURN zoneproof.refuse(CASE WHEN (SELECT key IS NULL FROM zoneproof.placements WHERE relid = relation)
        THEN format('%s lives on shard 0, but was used on shard %s', relation::regclass, zoneproof.this_shard())
        ELSE format('%s used sharded table %s', reader, relation::regclass) END, hint);
END $$;

-- Opens a window, in which no sharded table may be read if sharded is set. Off shard 0 no unsharded one ever may.
-- The locks show that too, but not once DDL has taken some: see refuse_unsharded_scans.
CREATE OR REPLACE FUNCTION zoneproof.begin_audit(sharded boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF zoneproof.shard_count() > 1 AND (sharded OR zoneproof.this_shard() <> 0 AND zoneproof.is_author()) THEN
        PERFORM zoneproof.set_config('zoneproof.audit', (zoneproof.sample_reads() || jsonb_build_object('sharded', sharded))::text, true);
        PERFORM zoneproof.set_config('zoneproof.traced', '?', true) WHERE sharded AND coalesce(zoneproof.own_current_setting('zoneproof.traced', true), '') = '';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.end_audit() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sample constant jsonb := nullif(zoneproof.own_current_setting('zoneproof.audit', true), '');
BEGIN
    IF sample IS NOT NULL THEN
        PERFORM zoneproof.refuse_read(relid, 'code that the router has not traced',
            'It would see one shard''s rows. Reach a cursor''s function or a deferred trigger by static SQL, and let it run before any DDL or change of search_path.')
        FROM zoneproof.read_since(sample) WHERE NOT sharded OR (sample -> 'sharded')::boolean;
        PERFORM zoneproof.set_config('zoneproof.audit', '', true);
    END IF;
END $$;

-- A router traces a deferred trigger when it plans the write. The setting zoneproof.traced has + if it found any use of a
-- sharded table and else -, and then the schemas that were searched. It is ! once that proves nothing,
-- ? if the router has foreseen no trigger, and 0 once all have run. A router of release 0.4.0 tells nothing, and leaves it empty.
CREATE OR REPLACE FUNCTION zoneproof.note_traced(sharded boolean, path name[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    traced constant text := substring(zoneproof.own_current_setting('zoneproof.traced', true), '^[-+!].*');
BEGIN
    PERFORM zoneproof.set_config('zoneproof.traced',
        CASE WHEN substr(traced, 2) <> path::text THEN '!' WHEN sharded OR starts_with(traced, '+') THEN '+' || path::text ELSE '-' || path::text END, true);
END $$;

-- The tables that the transaction has written, if that may have queued a user's trigger. Otherwise it is null.
CREATE OR REPLACE FUNCTION zoneproof.written_if_deferring() RETURNS oid[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
BEGIN
    RETURN (SELECT array_agg(relation) FROM zoneproof.own_locks WHERE zoneproof.has_deferring() AND mode = 'RowExclusiveLock'
        HAVING bool_or(zoneproof.recent_ddl() -> 'deferring' ? relation::text));
END $$;

-- Comes before DDL, which may change what a queued trigger does, and after dynamic SQL, which may have queued any.
CREATE OR REPLACE FUNCTION zoneproof.distrust_triggers() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.set_config('zoneproof.traced', '!', true) WHERE zoneproof.written_if_deferring() IS NOT NULL;
END $$;

-- Opens the window in which deferred triggers run. No counter tells them from the checks of deferred constraints,
-- so while the router's reading holds, a write that may have queued such a check of sharded rows counts as a traced use.
CREATE OR REPLACE FUNCTION zoneproof.audit_triggers(written oid[], path name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    traced constant text := coalesce(zoneproof.own_current_setting('zoneproof.traced', true), '');
BEGIN
    PERFORM zoneproof.begin_audit(written IS NOT NULL AND CASE
        WHEN traced NOT IN ('', '?', '0') AND substr(traced, 2) <> path::text THEN true
        WHEN traced = '' OR starts_with(traced, '+') THEN false
        ELSE NOT EXISTS (SELECT FROM zoneproof.placements WHERE key IS NOT NULL
            AND relid = ANY (written || ARRAY(SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = ANY (written) AND tgdeferrable AND tgisinternal))) END);
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.sample_reads, zoneproof.read_since, zoneproof.refuse_read, zoneproof.distrust_triggers FROM PUBLIC;
