-- What must hold after every statement of DDL. Each view lists violations, so
-- it doesn't matter which statement brought one about.

CREATE OR REPLACE VIEW zoneproof.key_violations (message, hint) AS
SELECT format('column %I of %s cannot be a shard key', t.key_name, t.name),
    'A key is an integer, a uuid, or text with a deterministic collation, and is not a generated column.'
FROM zoneproof.changed_tables t
JOIN pg_attribute a ON a.attrelid = t.relid AND a.attnum = t.key AND NOT a.attisdropped
LEFT JOIN pg_collation c ON c.oid = a.attcollation
WHERE zoneproof.key_type(a.atttypid) IS NULL OR a.attgenerated <> '' OR NOT c.collisdeterministic;

CREATE OR REPLACE VIEW zoneproof.table_violations (message, hint) AS
SELECT format('%s must be logged and permanent', name),
    'Leave out TEMPORARY and UNLOGGED: no replica would hold the data.'
FROM zoneproof.relations WHERE relpersistence <> 'p' AND NOT trusted
UNION ALL
SELECT 'temporary objects are not supported', 'Sessions share backends. Use an ordinary schema.'
FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()
UNION ALL
SELECT format('%s must keep its constraint zoneproof_guard and its shard key', name),
    'To place rows differently, copy them into a new table.'
FROM zoneproof.changed_tables WHERE guard IS DISTINCT FROM wanted_guard
UNION ALL
SELECT format('the shard key of %s must be NOT NULL', name), 'A row with no key has no shard.'
FROM zoneproof.changed_tables WHERE NOT key_not_null
UNION ALL
SELECT format('%s must keep REPLICA IDENTITY FULL', name), 'Logical decoding needs whole rows.'
FROM zoneproof.changed_tables WHERE relreplident <> 'f';

-- A shard can enforce a constraint alone only if rows that conflict have equal keys.
-- An index can be built outside any transaction, so this looks at every table. The lookups
-- are subqueries, since a join would scan their catalogs once for each index.
CREATE OR REPLACE VIEW zoneproof.constraint_violations (message, hint) AS
SELECT format('%s must compare the shard key %I of %s for equality', i.indexrelid::regclass, t.key_name, t.name),
    'Include the key in every primary key, unique index and exclusion constraint of a sharded table.'
FROM zoneproof.tables t
JOIN pg_index i ON i.indrelid = t.relid AND (i.indisunique OR i.indisexclusion)
LEFT JOIN pg_constraint x ON x.conindid = i.indexrelid AND x.conrelid = t.relid AND x.conexclop IS NOT NULL
WHERE t.key IS NOT NULL AND NOT EXISTS (
    SELECT FROM generate_series(0, i.indnkeyatts - 1) AS n
    WHERE i.indkey[n] = t.key AND (SELECT zoneproof.key_type(opcintype) FROM pg_opclass WHERE oid = i.indclass[n]) IS NOT NULL
        AND (SELECT collisdeterministic FROM pg_collation WHERE oid = i.indcollation[n]) IS NOT false
        AND coalesce((SELECT oprname FROM pg_operator WHERE oid = x.conexclop[n + 1]), '=') = '=')
UNION ALL
SELECT format('foreign key %I of %s could refer to a row on another shard', conname, relid::regclass),
    'Shard the table that it refers to first, and let the foreign key pair the two shard keys. Or make that one a reference table first.'
FROM zoneproof.foreign_keys WHERE NOT local AND NOT awaits_key;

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
CREATE OR REPLACE VIEW zoneproof.default_violations (message, hint) AS
SELECT format('each shard would compute its own default for the existing rows of %s', t.name),
    format('Add column %I with a constant default, then use ALTER COLUMN SET DEFAULT.', a.attname)
FROM zoneproof.changed_tables t
JOIN pg_attribute a ON a.attrelid = t.relid AND a.attnum > t.columns
JOIN pg_type y ON y.oid = a.atttypid
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
WHERE (t.key IS NOT NULL OR t.copied) AND zoneproof.shard_count() > 1
    AND CASE WHEN a.atthasmissing THEN zoneproof.is_mutable(coalesce(d.adbin, y.typdefaultbin))
        WHEN t.relid IN (SELECT relid FROM zoneproof.rewritten) THEN zoneproof.tree_reads_clock(coalesce(d.adbin, y.typdefaultbin))
            OR zoneproof.names_transaction(coalesce(d.adbin, y.typdefaultbin)) END
    AND pg_relation_size(a.attrelid) > 0;

-- Whatever gave a new column its value for those rows, the router compares that on all shards.
CREATE OR REPLACE FUNCTION zoneproof.note_added_columns() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 SET DateStyle = 'ISO' AS $$
BEGIN
    PERFORM set_config('zoneproof.added_columns', concat(current_setting('zoneproof.added_columns', true), ' ', string_agg(
        concat_ws(' ', a.attnum, encode(sha256(convert_to(concat(a.attmissingval), 'UTF8')), 'hex'), pg_relation_size(a.attrelid) > 0),
        ' ' ORDER BY t.name, a.attnum)), true)
    FROM zoneproof.changed_tables t JOIN pg_attribute a ON a.attrelid = t.relid AND a.attnum > t.columns
    WHERE (t.key IS NOT NULL OR t.copied) AND zoneproof.shard_count() > 1
    HAVING count(*) > 0;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.note_added_columns FROM PUBLIC;

-- Routers authenticate clients and nodes pool backends, so PostgreSQL could not
-- honour these.
CREATE OR REPLACE VIEW zoneproof.role_violations (message, hint) AS
SELECT 'ALTER ROLE SET and ALTER DATABASE SET are not supported',
    'Use SET, or the options of the connection URL.'
FROM pg_db_role_setting WHERE setrole NOT IN (SELECT oid FROM pg_authid WHERE rolsuper)
UNION ALL
SELECT 'CONNECTION LIMIT is not supported', 'Limit the application''s pool instead.'
WHERE EXISTS (SELECT FROM pg_authid WHERE rolconnlimit <> -1)
    OR EXISTS (SELECT FROM pg_database WHERE datconnlimit <> -1)
UNION ALL
SELECT 'VALID UNTIL is not supported', 'Use ALTER ROLE NOLOGIN when the time comes.'
FROM pg_authid WHERE rolvaliduntil <> 'infinity'
UNION ALL
SELECT format('the password of %I must be stored as SCRAM-SHA-256', rolname), 'RESET password_encryption.'
FROM pg_authid WHERE NOT starts_with(rolpassword, 'SCRAM-SHA-256$')
UNION ALL
SELECT format('role %s cannot be dropped or renamed', privilege), 'Revoke it from its members instead.'
FROM (VALUES ('zoneproof_operator'), ('zoneproof_consumer')) AS own (privilege)
WHERE NOT EXISTS (SELECT FROM pg_authid WHERE rolname = privilege);

CREATE OR REPLACE FUNCTION zoneproof.verify_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.key_violations;
    PERFORM zoneproof.keep_copies();
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.table_violations;
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.constraint_violations;
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.default_violations;
    PERFORM zoneproof.note_added_columns();
    PERFORM zoneproof.keep_indexes();
    UPDATE zoneproof.placements p SET columns = c.relnatts
    FROM pg_class c WHERE c.oid = p.relid AND p.columns IS DISTINCT FROM c.relnatts;
END $$;
