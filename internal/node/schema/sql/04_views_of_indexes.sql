-- Global indexes: how a write tells the node which entries it needs (rule 21).

CREATE OR REPLACE VIEW zoneproof.indexed_columns AS
SELECT i.id, i.relid, i.ready, a.attname, zoneproof.key_type(a.atttypid) AS key_type,
    c.collisdeterministic IS NOT false AS deterministic, i.leaves AS known, zoneproof.leaves_of(i.relid) AS leaves, i.declared, i.async, i.filled
FROM zoneproof.global_indexes i
JOIN pg_attribute a ON a.attrelid = i.relid AND a.attnum = i.attnum AND NOT a.attisdropped
LEFT JOIN pg_collation c ON c.oid = a.attcollation;

-- This is a trigger's condition, and is never true. So it sees each row as it was stored,
-- follows a column that is renamed, and queues no event. No setting holds back an INFO.
CREATE OR REPLACE FUNCTION zoneproof.report_entry(index integer, key anyelement, was anyelement DEFAULT NULL) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF key IS NULL OR key OPERATOR(pg_catalog.=) was THEN
        RETURN false;
    ELSIF pg_catalog.current_setting('zoneproof.takes_entries', true) OPERATOR(pg_catalog.=) 'on' THEN
        RAISE INFO SQLSTATE 'ZP021' USING MESSAGE = pg_catalog.concat(index, ' ',
            pg_catalog.encode(pg_catalog.substr(zoneproof.hash(key), 1, 8), 'hex'), ' ',
            pg_catalog.pg_sequence_last_value('zoneproof.entry_floor'));
        RETURN false;
    END IF;
    RETURN zoneproof.refuse('this shard''s primary runs a release that cannot keep a global index',
        'Finish the upgrade, or drop the index with zoneproof.drop_global_index.');
END $$;

-- Any role can call this, since an entry too many does no harm if it is well formed.
-- It has no search_path, which would cost more than the insert.
CREATE OR REPLACE FUNCTION zoneproof.put_in_outbox(index integer, hash bytea) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    INSERT INTO zoneproof.outbox VALUES (zoneproof.own_pg_current_xact_id(), pg_catalog.abs(index),
        pg_catalog.substr(pg_catalog.byteacat(hash, '\x0000000000000000'::pg_catalog.bytea), 1, 8),
        pg_catalog.pg_sequence_last_value('zoneproof.entry_floor'));
    RETURN false;
END $$;

-- The condition for an asynchronous index (rule 21a). A node of release 0.3.1 empties no outbox, so there the entry comes first.
CREATE OR REPLACE FUNCTION zoneproof.post_entry(index integer, key anyelement, was anyelement DEFAULT NULL) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF key IS NULL OR key OPERATOR(pg_catalog.=) was THEN
        RETURN false;
    ELSIF pg_catalog.current_setting('zoneproof.has_outbox', true) OPERATOR(pg_catalog.=) 'on' THEN
        RETURN zoneproof.put_in_outbox(index, zoneproof.hash(key));
    END IF;
    RETURN zoneproof.report_entry(index, key);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.never_called() RETURNS trigger
LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;

CREATE OR REPLACE VIEW zoneproof.index_triggers (relid, name, definition) AS
SELECT relid, name, format('TRIGGER %I %s ON %s FOR EACH ROW WHEN (zoneproof.%s) EXECUTE FUNCTION zoneproof.never_called()', name, event, relid::regclass, condition)
FROM (
    SELECT relid, format('zoneproof_index_%s_%s', id, event), 'AFTER ' || upper(event),
        format('%s_entry(%s, new.%I%s)', CASE WHEN async THEN 'post' ELSE 'report' END, id, attname, CASE WHEN event = 'update' THEN format(', old.%I', attname) END)
    FROM zoneproof.indexed_columns, unnest('{insert,update}'::text[]) AS event
    UNION ALL TABLE zoneproof.unique_triggers UNION ALL TABLE zoneproof.foreign_key_triggers) AS wanted (relid, name, event, condition);

-- ATTACH PARTITION, INHERIT and SET EXPRESSION would bring values that no trigger has seen.
CREATE OR REPLACE VIEW zoneproof.index_violations (message, hint) AS
SELECT format('column %I of %s cannot have a global index', attname, relid::regclass),
    'The column must be an integer, a uuid, or text with a deterministic collation, and must not be generated.'
FROM zoneproof.indexed_columns x
WHERE key_type IS NULL AND declared OR NOT deterministic
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (leaves || relid) AND attname = x.attname AND attgenerated <> '')
UNION ALL
SELECT format('%s cannot have both a global index and tables that inherit from it', relid::regclass), 'Use partitions instead.'
FROM zoneproof.indexed_columns WHERE relid = ANY (leaves) AND cardinality(leaves) > 1
UNION ALL
SELECT format('trigger %I could change a row of %s after its keys were read', tgname, relid::regclass), 'Begin its name with an ASCII letter.'
FROM zoneproof.uniques JOIN pg_trigger ON tgrelid = relid WHERE tgtype & 7 = 7 AND tgname >= '~' AND tgfoid <> 'zoneproof.never_called'::regproc
UNION ALL
SELECT format('%s has had rows, which the global index on %s lacks', leaf::regclass, relid::regclass),
    'Attach an empty table and then fill it, or drop the global index and make it again afterwards.'
FROM zoneproof.indexed_columns, unnest(leaves) AS leaf WHERE CASE WHEN leaf <> ALL (known) AND known IS NOT NULL THEN pg_relation_size(leaf) > 0 END;

-- Creating a trigger evaluates a table's partition key, so the client's role runs these, as repairs (rule 18).
CREATE OR REPLACE VIEW zoneproof.missing_index_triggers (relid, statement) AS
SELECT relid, 'CREATE OR REPLACE ' || definition
FROM zoneproof.index_triggers wanted LEFT JOIN pg_trigger t ON t.tgrelid = wanted.relid AND t.tgname::text = wanted.name
WHERE pg_get_triggerdef(t.oid) IS DISTINCT FROM 'CREATE ' || definition
    OR EXISTS (SELECT FROM pg_trigger WHERE tgname = t.tgname AND tgfoid = t.tgfoid AND tgenabled <> 'O'); -- or a partition's copy

-- Whether the running DDL has touched a table with a global index or a foreign key that spans shards, or with the triggers of one.
CREATE OR REPLACE FUNCTION zoneproof.has_touched_index() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM zoneproof.touched_in('pg_class') AS touched WHERE (SELECT true FROM zoneproof.global_indexes WHERE relid = touched LIMIT 1)
        OR (SELECT true FROM pg_trigger WHERE tgrelid = touched AND tgfoid = 'zoneproof.never_called'::regproc LIMIT 1)
        OR (SELECT true FROM zoneproof.spanning_keys_of(touched) LIMIT 1));
END $$;

-- Follows each piece of such DDL.
CREATE OR REPLACE FUNCTION zoneproof.keep_indexes() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stray text;
BEGIN
    UPDATE zoneproof.spanning_keys SET conid = NULL WHERE conid IS NOT NULL AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = conid);
    -- DROP INDEX CONCURRENTLY ends shard by shard, and the others count on this one's ids and entries until then: see retire_uniques.
    DELETE FROM zoneproof.uniques WHERE id IN (SELECT id FROM zoneproof.unique_indexes WHERE indexes IS NULL)
        AND (dropped OR anchor NOT IN (SELECT id FROM zoneproof.indexed_columns) OR zoneproof.repeats_lost_ddl());
    UPDATE zoneproof.global_indexes SET relid = NULL, ready = false, filled = false
    WHERE relid IS NOT NULL AND id NOT IN (SELECT id FROM zoneproof.indexed_columns WHERE declared UNION ALL SELECT anchor FROM zoneproof.uniques);
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.index_violations;
    UPDATE zoneproof.global_indexes i SET leaves = x.leaves FROM zoneproof.indexed_columns x WHERE x.id = i.id AND known IS DISTINCT FROM x.leaves;
    FOR stray IN
        SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger
        WHERE tgfoid = 'zoneproof.never_called'::regproc AND tgparentid = 0
            AND (tgrelid, tgname::text) NOT IN (SELECT relid, name FROM zoneproof.index_triggers)
    LOOP
        EXECUTE stray;
    END LOOP;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.keep_indexes FROM PUBLIC;
