-- PostgreSQL fires a statement's AFTER triggers in the order in which it stored the rows, whatever their tables.
-- So an insert stores a turn before each run of its own rows, and the turn's trigger pauses before theirs.

-- Turns leave the order of the shards, so nothing in them may wait for a row. The table must have no AFTER trigger but one that always fires,
-- not even a foreign key's. The log must have no trigger at all, and the new serial in each of its unique indexes. This takes no lock.
CREATE OR REPLACE FUNCTION zoneproof.turns_are_safe(target text, upserts boolean, log text, serial text) RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    target_id oid := to_regclass(target);
    log_id oid := to_regclass(log);
    size_check oid := 'zoneproof.refuse_oversized'::regproc; -- which waits for nothing
    before_bit CONSTANT integer := 2;
    insert_bit CONSTANT integer := 4;
    update_bit CONSTANT integer := 16;
BEGIN
    RETURN current_setting('track_counts')::boolean AND current_setting('session_replication_role') = 'origin'
        AND (SELECT count(*) = 2 FROM pg_class WHERE oid IN (target_id, log_id) AND relkind = 'r' AND NOT relispartition AND NOT relhasrules)
        AND (SELECT count(*) = 1 AND bool_and(NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgqual IS NULL AND tgattr::text = '') FROM pg_trigger
            WHERE tgrelid = target_id AND tgfoid <> size_check AND tgtype & before_bit = 0 AND tgtype & (insert_bit | CASE WHEN upserts THEN update_bit ELSE 0 END) <> 0)
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = log_id AND tgfoid <> size_check AND tgtype & insert_bit <> 0)
        AND EXISTS (
            SELECT FROM pg_attribute a LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
            WHERE a.attrelid = log_id AND a.attname = serial
                AND CASE WHEN a.attname = serial AND a.attgenerated = '' THEN a.attidentity <> '' OR pg_get_expr(d.adbin, 0) ~ '^nextval[(]''[^'']*''::regclass[)]$' END
                AND NOT EXISTS (
                    SELECT FROM pg_index i
                    WHERE i.indrelid = log_id AND (i.indisexclusion OR i.indisunique AND a.attnum <> ALL ((i.indkey::smallint[])[0:i.indnkeyatts - 1]))));
END $$;

-- A count that rises as this backend inserts or updates a table's rows. One that loses a race in ON CONFLICT is inserted and deleted.
CREATE OR REPLACE FUNCTION zoneproof.rows_changed(target text, inserts boolean, updates boolean) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    id oid := to_regclass(target);
BEGIN
    RETURN inserts::integer * (zoneproof.own_pg_stat_get_xact_tuples_inserted(id) - zoneproof.own_pg_stat_get_xact_tuples_deleted(id))
        + updates::integer * zoneproof.own_pg_stat_get_xact_tuples_updated(id);
END $$;

-- The shards leave their first pause in order, and each then takes the locks that its triggers will need, if any is to fire.
CREATE OR REPLACE FUNCTION zoneproof.await_turn() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_tidscan = on AS $$
BEGIN
    DELETE FROM zoneproof.turns WHERE ctid = new.ctid;
    IF new.round = 1 AND zoneproof.rows_changed(new.target, new.inserts, new.updates) > new.changed THEN
        EXECUTE format('LOCK TABLE ONLY %s IN ROW EXCLUSIVE MODE', new.log::regclass);
        PERFORM zoneproof.own_pg_sequence_last_value(new.source::regclass); -- which takes the lock that nextval does
    END IF;
    PERFORM zoneproof.pause_round(new.round, new.again);
    RETURN NULL;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.await_turn FROM PUBLIC;

CREATE OR REPLACE TRIGGER await_turn AFTER INSERT ON zoneproof.turns FOR EACH ROW EXECUTE FUNCTION zoneproof.await_turn();
ALTER TABLE zoneproof.turns ENABLE ALWAYS TRIGGER await_turn;
