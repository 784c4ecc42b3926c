-- What package transfer needs to move a slice's rows (rule 30).

-- A move finds rows by an index on this, which only its source has. Nothing else may use it.
CREATE OR REPLACE FUNCTION zoneproof.moving_hash(key bigint) RETURNS bytea IMMUTABLE PARALLEL SAFE RETURN substr(zoneproof.hash(key), 1, 8);
CREATE OR REPLACE FUNCTION zoneproof.moving_hash(key uuid) RETURNS bytea IMMUTABLE PARALLEL SAFE RETURN substr(zoneproof.hash(key), 1, 8);
CREATE OR REPLACE FUNCTION zoneproof.moving_hash(key text) RETURNS bytea IMMUTABLE PARALLEL SAFE RETURN substr(zoneproof.hash(key), 1, 8);

CREATE OR REPLACE VIEW zoneproof.moving_indexes AS
SELECT indexrelid::regclass AS name, indrelid AS relid, indisvalid AS valid FROM pg_index
WHERE indexrelid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_proc'::regclass
    AND refobjid = ANY (ARRAY(SELECT oid FROM pg_proc WHERE proname = 'moving_hash' AND pronamespace = 'zoneproof'::regnamespace)));

-- CREATE TABLE (LIKE ...) copies such an index, which the other shards would lack.
CREATE OR REPLACE FUNCTION zoneproof.drop_copied_moving_indexes() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
    created constant oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'CREATE TABLE');
    copied regclass;
BEGIN
    FOREACH copied IN ARRAY ARRAY(SELECT name FROM zoneproof.moving_indexes WHERE relid = ANY (created)) LOOP
        EXECUTE format('DROP INDEX %s', copied);
    END LOOP;
END $$;

-- The tables that hold sharded rows. A partitioned one has none of its own.
CREATE OR REPLACE VIEW zoneproof.moving_tables AS
SELECT relid, format('%s.%I', relnamespace::regnamespace, relname) COLLATE "C" AS name, relnamespace, relowner,
    relforcerowsecurity AS forced, key, attname, atttypid
FROM zoneproof.placements JOIN pg_class c ON c.oid = relid JOIN pg_attribute ON attrelid = relid AND attnum = key
WHERE relkind = 'r';

-- Rows travel as text. The output of xml drops its declaration, which a cast keeps, and that of tsquery drops parentheses.
CREATE OR REPLACE VIEW zoneproof.inexact_types AS
WITH RECURSIVE inexact (type) AS (
    VALUES ('xml'::regtype::oid), ('tsquery'::regtype)
    UNION
    SELECT whole FROM inexact JOIN (
        SELECT oid, greatest(typelem, typbasetype) FROM pg_type
        UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attrelid >= 16384 AND reltype <> 0
        UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range) AS parts (whole, part) ON part = type)
TABLE inexact;

CREATE OR REPLACE FUNCTION zoneproof.exact_text(stored anyelement, field text, output text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF jsonb_populate_record(stored, jsonb_build_object(field, output)) *<> stored THEN
        RAISE data_exception USING MESSAGE = format('a value of %s.%I differs from what its text, %s, stands for: cast the column to text and back', pg_typeof(stored), field, left(output, 100));
    END IF;
    RETURN output;
END $$;

-- What stands for each column in a row's text, or null if a table has none of those types.
CREATE OR REPLACE FUNCTION zoneproof.exact_fields(relid oid, inexact oid[]) RETURNS text
STABLE RETURN (SELECT string_agg(format(CASE
        WHEN atttypid <> ALL (inexact) THEN 't.%I'
        WHEN (SELECT typoutput FROM pg_type WHERE oid = atttypid) = 'xml_out'::regproc THEN 't.%I::text'
        ELSE 'CASE WHEN t.%I IS DISTINCT FROM NULL THEN zoneproof.exact_text(t.*, %1$L, concat(t.%1$I)) END' END, attname), ', ' ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped HAVING bool_or(atttypid = ANY (inexact)));

-- The tables that move, in one order for all shards, as the JSON form of transfer's tables.
CREATE OR REPLACE FUNCTION zoneproof.describe_moving_tables() RETURNS json
LANGUAGE sql STABLE BEGIN ATOMIC
    WITH global AS MATERIALIZED (
        SELECT leaf AS relid, json_agg(json_build_object('ID', id, 'Column', quote_ident(attname)) ORDER BY id) AS indexes
        FROM zoneproof.indexed_columns, unnest(leaves) AS leaf GROUP BY leaf),
    inexact AS MATERIALIZED (SELECT array_agg(type) AS types FROM zoneproof.inexact_types)
    SELECT coalesce(json_agg(json_build_object('OID', relid::bigint, 'Name', name, 'OwnerOID', relowner::bigint, 'Forced', forced,
        'Key', quote_ident(attname), 'KeyType', zoneproof.key_type(atttypid), 'Indexes', indexes,
        'Columns', (SELECT string_agg(quote_ident(a.attname), ', ' ORDER BY attnum) FROM pg_attribute a
            WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
        'Fields', zoneproof.exact_fields(relid, (TABLE inexact)),
        'Wide', ARRAY(SELECT quote_ident(a.attname) FROM pg_attribute a WHERE attrelid = relid AND attlen < 0 AND NOT attisdropped),
        'KeyLeads', EXISTS (SELECT FROM pg_index WHERE indrelid = relid AND indkey[0] = key AND indisvalid AND indpred IS NULL)
    ) ORDER BY name), '[]') FROM zoneproof.moving_tables LEFT JOIN global USING (relid);
END;

-- What no step could get past.
CREATE OR REPLACE VIEW zoneproof.move_obstacles (message) AS
SELECT format('trigger %I of %s would fire for moved rows: use ALTER TABLE ENABLE TRIGGER, without ALWAYS or REPLICA', tgname, name)
FROM zoneproof.moving_tables JOIN pg_trigger ON tgrelid = relid WHERE tgenabled IN ('A', 'R') AND tgtype & 12 <> 0 -- INSERT or DELETE
UNION ALL
SELECT format('rule %I of %s would apply to moved rows: use ALTER TABLE ENABLE RULE, without ALWAYS or REPLICA', rulename, name)
FROM zoneproof.moving_tables JOIN pg_rewrite ON ev_class = relid WHERE ev_enabled IN ('A', 'R')
UNION ALL
SELECT format('%s is moved as its owner, %s: grant that role SELECT, INSERT and DELETE on it, and USAGE on its schema', name, relowner::regrole)
FROM zoneproof.moving_tables WHERE NOT (has_schema_privilege(relowner, relnamespace, 'USAGE') AND has_table_privilege(relowner, relid, 'SELECT')
    AND has_table_privilege(relowner, relid, 'INSERT') AND has_table_privilege(relowner, relid, 'DELETE'))
UNION ALL
SELECT 'a load is unfinished, and counts its rows by shard: finish it first' FROM pg_namespace WHERE nspname = 'zoneproof_load'
UNION ALL
SELECT format('%s stores what zoneproof.shard_of gave, which a move changes: drop it', pg_describe_object(classid, objid, 0))
FROM pg_depend WHERE refclassid = 'pg_proc'::regclass
    AND refobjid = ANY (ARRAY(SELECT oid FROM pg_proc WHERE proname = 'shard_of' AND pronamespace = 'zoneproof'::regnamespace))
    AND (classid = 'pg_class'::regclass OR classid = 'pg_attrdef'::regclass AND (
        SELECT attgenerated <> '' FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE d.oid = objid));

-- What may stop a move, since the target checks each row again.
CREATE OR REPLACE VIEW zoneproof.move_risks (message) AS
SELECT format('%s %s, so the move stops at a row that fails it now', pg_describe_object(tableoid, oid, 0),
    CASE WHEN convalidated THEN 'reads the time' ELSE 'is NOT VALID' END)
FROM pg_constraint WHERE oid >= 16384 AND contype IN ('c', 'n') AND conenforced
    AND (contypid <> 0 OR conrelid IN (SELECT relid FROM zoneproof.moving_tables))
    AND (NOT convalidated OR zoneproof.tree_reads_clock(conbin));

-- How many rows this transaction has written in the tables that move, and in all others.
CREATE OR REPLACE FUNCTION zoneproof.count_writes(OUT moving numeric, OUT others numeric)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = on AS $$
BEGIN
    SELECT sum(writes) FILTER (WHERE moves), sum(writes) FILTER (WHERE NOT moves) INTO moving, others FROM (
        SELECT oid = 'zoneproof.entries'::regclass OR oid IN (SELECT relid FROM zoneproof.placements WHERE key IS NOT NULL),
            zoneproof.own_pg_stat_get_xact_tuples_inserted(oid) + zoneproof.own_pg_stat_get_xact_tuples_updated(oid) + zoneproof.own_pg_stat_get_xact_tuples_deleted(oid)
        FROM pg_class WHERE relkind = 'r') AS counted (moves, writes);
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.describe_moving_tables, zoneproof.count_writes FROM PUBLIC;
