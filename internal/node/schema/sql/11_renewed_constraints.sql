-- A vouch or a restore may bring back a key that another shard has used since, or lose a row that another refers to (rule 37).

-- A shard that may have done so has an entry with an empty hash under each of these, which no real index has.
CREATE OR REPLACE VIEW zoneproof.constraint_marks (index, relid) AS
SELECT -2 * anchor, relid FROM zoneproof.uniques UNION SELECT 1 - 2 * id, conrelid FROM zoneproof.spanning_constraints;

-- For users: the tables that check_constraints takes.
CREATE OR REPLACE VIEW zoneproof.constrained_tables AS SELECT DISTINCT relid::regclass AS "table" FROM zoneproof.constraint_marks;
GRANT SELECT ON zoneproof.constrained_tables TO PUBLIC;

-- The tables whose rows on this shard may break a constraint with such a mark.
CREATE OR REPLACE VIEW zoneproof.marked_tables AS
SELECT relid FROM (
    TABLE zoneproof.constraint_marks UNION SELECT 1 - 2 * id, confrelid FROM zoneproof.spanning_constraints) AS m JOIN zoneproof.placements USING (relid)
WHERE (key IS NOT NULL OR zoneproof.this_shard() = 0) AND EXISTS (SELECT FROM zoneproof.entries WHERE index = m.index AND hash = '' OFFSET 0);

-- After a loss those are unchecked, and the shard refuses them as it does a doubted copy. A duplicate, or a row and its lost
-- parent, can be seen only with that shard's help. A search for rivals goes on, so that the others take new rows.
CREATE OR REPLACE FUNCTION zoneproof.doubt_marked_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.define_constant('doubted_copies', zoneproof.doubted_copies() || jsonb_object_agg(relid, now()))
    FROM zoneproof.marked_tables WHERE zoneproof.shard_count() > 1 HAVING count(*) > 0;
END $$;

-- Follows that search, which is a request of its own.
CREATE OR REPLACE FUNCTION zoneproof.allow_probe() RETURNS text
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN set_config('zoneproof.probed_reads', zoneproof.doubted_reads()::text, true);

-- Follows DDL, which may have renewed or dropped their constraints.
CREATE OR REPLACE FUNCTION zoneproof.trust_unmarked_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.end_doubt(relid) FROM (SELECT relid FROM zoneproof.doubted_tables WHERE NOT copied EXCEPT TABLE zoneproof.marked_tables) AS checked;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.doubt_marked_tables, zoneproof.trust_unmarked_tables FROM PUBLIC;

-- Has a table's constraints that span shards count as new. They get other ids, which no mark names, and a router must check their rows.
CREATE OR REPLACE FUNCTION zoneproof.renew_constraints(target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t constant zoneproof.tables := zoneproof.table_to_place(target, NULL);
BEGIN
    PERFORM zoneproof.require_direct_call(), zoneproof.forget_uniques(target);
    -- The check reads these, even if they are unchecked.
    PERFORM set_config('zoneproof.checking', (nullif(current_setting('zoneproof.checking', true), '')::oid[] || target::oid
        || ARRAY(SELECT confrelid FROM zoneproof.spanning_constraints WHERE conrelid = target))::text, true) WHERE zoneproof.doubts_copies();
    UPDATE zoneproof.spanning_keys SET conid = NULL WHERE conid IN (SELECT oid FROM pg_constraint WHERE conrelid = target);
    PERFORM zoneproof.verify_constraints(t);
    PERFORM zoneproof.report_constraint('v', id) FROM zoneproof.spanning_constraints WHERE conrelid = target AND convalidated;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.check_constraints("table" regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.renew_constraints("table");
    PERFORM zoneproof.repair_tables();
END $$;

-- Comes before ALTER TABLE, for which a router has named the columns that it drops or retypes. Our triggers on those would stand in its way. They are put back after it.
CREATE OR REPLACE FUNCTION zoneproof.lift_triggers(altered jsonb) RETURNS void
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
    target constant oid := to_regclass(altered ->> 'Table');
    lifted name;
BEGIN
    PERFORM zoneproof.require_direct_call();
    FOR lifted IN
        SELECT DISTINCT tgname FROM pg_trigger t JOIN pg_depend ON (classid, objid, refobjid) = (t.tableoid, t.oid, tgrelid)
        JOIN pg_attribute a ON (attrelid, attnum) = (tgrelid, refobjsubid)
        WHERE tgrelid = target AND tgfoid = 'zoneproof.never_called'::regproc AND altered -> 'Columns' ? attname
            AND NOT EXISTS (SELECT FROM zoneproof.global_indexes i WHERE (relid, i.attnum) = (target, a.attnum) AND declared)
    LOOP
        PERFORM zoneproof.table_to_place(target, NULL);
        EXECUTE format('DROP TRIGGER %I ON %s', lifted, target::regclass);
        UPDATE zoneproof.uniques SET retyped = true WHERE relid = target AND lifted = format('zoneproof_unique_%s_update', id);
    END LOOP;
END $$;
