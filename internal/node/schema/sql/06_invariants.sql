-- What must hold after every statement of DDL. Each check looks at a relation as it
-- is now, so it doesn't matter which statement brought a violation about.

CREATE OR REPLACE FUNCTION zoneproof.verify_key(t zoneproof.tables) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse(format('column %I of %s cannot be a shard key', t.key_name, t.name),
        'A key is an integer, a uuid, or text with a deterministic collation, and is not a generated column.')
    FROM pg_attribute WHERE attrelid = t.relid AND attnum = t.key AND NOT attisdropped
        AND (zoneproof.key_type(atttypid) IS NULL OR attgenerated <> '' OR (SELECT NOT collisdeterministic FROM pg_collation WHERE oid = attcollation));
END $$;

-- A shard can enforce a constraint alone only if rows that conflict have equal keys. Any other spans shards.
CREATE OR REPLACE FUNCTION zoneproof.verify_constraints(t zoneproof.tables) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF t.key IS NOT NULL THEN
        PERFORM zoneproof.register_uniques(t);
    END IF;
    IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.relid AND contype = 'f') OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = t.relid AND tgconstrrelid <> 0) THEN
        PERFORM zoneproof.register_foreign_keys(t.relid);
    END IF;
END $$;

-- Whether an expression may give each shard another value. PostgreSQL has no
-- function that tells, and records no dependency on what is built in.
CREATE OR REPLACE FUNCTION zoneproof.is_mutable(expression pg_node_tree) RETURNS boolean
STABLE RETURN expression::text LIKE '%{SQLVALUEFUNCTION %' OR EXISTS (
    SELECT FROM regexp_matches(expression::text, ':(?:op)?funcid ([0-9]+)', 'g') AS found
    JOIN pg_proc ON oid = found[1]::oid
    WHERE provolatile <> 'i');

CREATE OR REPLACE FUNCTION zoneproof.names_transaction(expression pg_node_tree) RETURNS boolean
STABLE RETURN EXISTS (
    SELECT FROM regexp_matches(expression::text, ':funcid ([0-9]+)', 'g') AS found
    JOIN pg_proc ON oid = found[1]::oid
    WHERE proname ~ '^(txid_current|pg_current_xact_id|pg_current_snapshot)' AND pronamespace = 'pg_catalog'::regnamespace);

-- ADD COLUMN evaluates a default that is not volatile once, and keeps it as the
-- value of the rows that exist. If it rewrites the table, it stores the value in each of them instead.
CREATE OR REPLACE FUNCTION zoneproof.verify_added_columns(t zoneproof.tables) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    c record;
BEGIN
    FOR c IN
        SELECT attname, atthasmissing, coalesce((SELECT adbin FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
            (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid)) AS tree
        FROM pg_attribute WHERE attrelid = t.relid AND attnum > t.columns
    LOOP
        CONTINUE WHEN c.tree IS NULL;
        PERFORM zoneproof.refuse(format('each shard would compute its own default for the existing rows of %s', t.name),
            format('Add column %I with a constant default, then use ALTER COLUMN SET DEFAULT.', c.attname))
        WHERE CASE WHEN zoneproof.own_pg_relation_size(t.relid, 'main') = 0 THEN false WHEN c.atthasmissing THEN zoneproof.is_mutable(c.tree)
            WHEN t.relid IN (SELECT relid FROM zoneproof.rewritten) THEN zoneproof.tree_reads_clock(c.tree) OR zoneproof.names_transaction(c.tree) END;
    END LOOP;
END $$;

-- Whatever gave a new column its value for those rows, the router compares that on all shards.
CREATE OR REPLACE FUNCTION zoneproof.note_added_columns(relation oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 SET DateStyle = 'ISO' AS $$
BEGIN
    PERFORM zoneproof.set_config('zoneproof.added_columns', concat_ws(' ', zoneproof.own_current_setting('zoneproof.added_columns', true),
        attnum, encode(sha256(convert_to(concat(attmissingval), 'UTF8')), 'hex'), zoneproof.own_pg_relation_size(relation, 'main') > 0), true)
    FROM pg_attribute WHERE attrelid = relation AND zoneproof.shard_count() > 1
        AND attnum > (SELECT columns FROM zoneproof.placements WHERE relid = relation AND (key IS NOT NULL OR copied))
    ORDER BY attnum;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.note_added_columns FROM PUBLIC;

-- Routers authenticate clients and nodes pool backends, so PostgreSQL could not honour these. See 10_stored_settings.sql.
CREATE OR REPLACE VIEW zoneproof.role_violations (message, hint) AS
SELECT 'ALTER ROLE SET and ALTER DATABASE SET are not supported here', 'Send each as a statement of its own.'
FROM pg_db_role_setting WHERE setrole NOT IN (SELECT oid FROM pg_authid WHERE rolsuper)
UNION ALL
SELECT 'CONNECTION LIMIT is not supported here', 'Give it to a role, in a statement of its own.'
WHERE EXISTS (SELECT FROM pg_authid WHERE rolconnlimit <> -1)
    OR EXISTS (SELECT FROM pg_database WHERE datconnlimit <> -1)
UNION ALL
SELECT 'VALID UNTIL is not supported here', 'Give it in a statement of its own.'
FROM pg_authid WHERE rolvaliduntil <> 'infinity'
UNION ALL
SELECT format('the password of %I must be stored as SCRAM-SHA-256', rolname), 'RESET password_encryption.'
FROM pg_authid WHERE NOT starts_with(rolpassword, 'SCRAM-SHA-256$')
UNION ALL
SELECT format('role %s cannot be dropped or renamed', privilege), 'Revoke it from its members instead.'
FROM (VALUES ('zoneproof_operator'), ('zoneproof_consumer')) AS own (privilege)
WHERE NOT EXISTS (SELECT FROM pg_authid WHERE rolname = privilege);

CREATE OR REPLACE FUNCTION zoneproof.verify_table(t zoneproof.tables) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF t.key IS NOT NULL THEN
        PERFORM zoneproof.verify_key(t);
    END IF;
    IF t.guard IS DISTINCT FROM t.wanted_guard THEN
        PERFORM zoneproof.refuse(format('%s must keep its constraint zoneproof_guard and its shard key', t.name),
            'To place rows differently, copy them into a new table.');
    ELSIF NOT t.key_not_null THEN
        PERFORM zoneproof.refuse(format('the shard key of %s must be NOT NULL', t.name), 'A row with no key has no shard.');
    ELSIF t.relreplident <> 'f' THEN
        PERFORM zoneproof.refuse(format('%s must keep REPLICA IDENTITY FULL', t.name), 'Logical decoding needs whole rows.');
    END IF;
    -- The cleanup of rows that died before a table became a catalog would cost both replicas their slots (rule 15).
    -- One that an earlier release let through holds up only the statements that alter it.
    PERFORM zoneproof.refuse(format('%s cannot have the option user_catalog_table', t.name), 'Leave it out, or RESET it. Only output plugins use it.')
    FROM pg_class WHERE oid = t.relid AND reloptions IS NOT NULL AND age(xmin) <= 0
        AND (SELECT option_value FROM pg_options_to_table(reloptions) WHERE option_name = 'user_catalog_table')::boolean;
    PERFORM zoneproof.verify_constraints(t);
    IF (t.key IS NOT NULL OR t.copied) AND zoneproof.shard_count() > 1 THEN
        IF t.relnatts > t.columns THEN
            PERFORM zoneproof.verify_added_columns(t), zoneproof.note_added_columns(t.relid);
        END IF;
        PERFORM zoneproof.guard_truncation(t.relid) WHERE t.relkind = 'r';
    END IF;
    IF t.columns IS DISTINCT FROM t.relnatts THEN
        UPDATE zoneproof.placements SET columns = t.relnatts WHERE relid = t.relid;
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.verify_table FROM PUBLIC;

-- Takes the relations that have been touched since its last call, in one order on all shards.
CREATE OR REPLACE FUNCTION zoneproof.verify_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ids oid[];
    copies boolean;
    c record;
BEGIN
    WITH due AS (UPDATE zoneproof.touched SET verified = true WHERE NOT verified AND classid = 'pg_class'::regclass RETURNING objid)
    SELECT array_agg(objid), bool_or((SELECT copied FROM zoneproof.placements WHERE relid = objid)) INTO ids, copies FROM due;
    IF copies OR zoneproof.doubts_copies() THEN
        PERFORM zoneproof.keep_copies();
    END IF;
    FOR c IN
        SELECT id AS oid, (SELECT relpersistence FROM pg_class WHERE oid = id), (SELECT relkind FROM pg_class WHERE oid = id)
        FROM unnest(ids) AS id ORDER BY id::regclass::text COLLATE "C"
    LOOP
        IF c.relkind = 'm' THEN
            PERFORM zoneproof.verify_materialized(c.oid);
        ELSIF c.relpersistence <> 'p' THEN
            PERFORM zoneproof.refuse(format('%s must be logged and permanent', name), 'Leave out TEMPORARY and UNLOGGED: no replica would hold the data.')
            FROM zoneproof.relations WHERE relid = c.oid AND NOT trusted;
        END IF;
        PERFORM zoneproof.verify_table(t) FROM zoneproof.table_of(c.oid) t WHERE relid IS NOT NULL;
    END LOOP;
    IF pg_my_temp_schema() <> 0 THEN
        PERFORM zoneproof.refuse('temporary objects are not supported', 'Sessions share backends. Use an ordinary schema.')
        FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema();
    END IF;
    IF ids IS NOT NULL AND zoneproof.has_touched_index() THEN
        PERFORM zoneproof.keep_indexes();
    END IF;
END $$;
