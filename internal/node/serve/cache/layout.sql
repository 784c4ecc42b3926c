-- Lists each relation under its own name, and under that of each table above it. The connection's search_path is pg_catalog.
WITH RECURSIVE lineage (relation, ancestor) AS (
    SELECT oid, oid FROM pg_class WHERE relkind NOT IN ('i', 'I')
    UNION
    SELECT relation, inhparent FROM lineage JOIN pg_inherits ON inhrelid = ancestor
), keys AS NOT MATERIALIZED (
    SELECT relid, attnum, attname FROM zoneproof.placements JOIN pg_attribute ON (attrelid, attnum) = (relid, key)
), relations (relation) AS (
    SELECT json_build_object(
        'Name', named.relname,
        -- The WAL doesn't tell all that changes these.
        'Barred', c.relkind IN ('S', 'v', 'f') AND c.relnamespace <> 'information_schema'::regnamespace
            OR c.relnamespace = 'pg_catalog'::regnamespace OR c.relpersistence <> 'p' OR c.relam NOT IN (0, 2),
        -- No inert read uses these without naming them. A long value changes only with its row.
        'Listed', CASE WHEN c.relnamespace = 'zoneproof'::regnamespace
            THEN c.relname IN ('decisions', 'edits', 'entries', 'last_checks', 'lock_grants', 'lock_recalls', 'outbox', 'rounds')
            ELSE c.oid >= 16384 END,
        -- That of the catalog's version is left out, since no layout outlasts a change to it.
        'File', CASE WHEN c.relkind IN ('r', 'm', 't') AND c.oid <> 'zoneproof.ddl'::regclass THEN json_build_object(
            'Database', CASE WHEN c.relisshared THEN 0 ELSE (SELECT oid::bigint FROM pg_database WHERE datname = current_database()) END,
            'Number', coalesce(nullif(c.relfilenode, 0), pg_relation_filenode(c.oid))::bigint) END,
        'Leading', ARRAY(
            SELECT json_build_object('Bytes', attlen, 'Alignment', 1 << (strpos('csid', attalign::text) - 1)) FROM pg_attribute
            WHERE attrelid = c.oid AND attnum BETWEEN 1
                AND (SELECT attnum FROM keys WHERE relid = c.oid AND attname = (SELECT attname FROM keys WHERE relid = named.oid))
            ORDER BY attnum))
    FROM lineage JOIN pg_class c ON c.oid = relation JOIN pg_class named ON named.oid = ancestor
    UNION ALL
    -- A cast to one of these may read 'now'.
    SELECT json_build_object('Name', typname, 'Barred', true) FROM pg_type WHERE typcategory = 'A'
)
SELECT json_build_object('Catalog', (SELECT version FROM zoneproof.ddl), 'NextXID', (age('3'::xid)::bigint + 3) & 4294967295, 'Relations', json_agg(relation))
FROM relations
