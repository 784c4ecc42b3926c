-- The catalog that routers read, in the JSON form of catalog.Catalog.

CREATE VIEW zoneproof.catalog AS
WITH RECURSIVE readers (relid) AS (
    SELECT relid FROM zoneproof.placements WHERE key IS NOT NULL
    UNION
    SELECT w.ev_class
    FROM readers
    JOIN pg_depend d ON d.refclassid = 'pg_class'::regclass AND d.refobjid = readers.relid
    JOIN pg_rewrite w ON d.classid = 'pg_rewrite'::regclass AND d.objid = w.oid
), operators (oid) AS (
    SELECT oid FROM pg_authid WHERE rolname = 'zoneproof_operator'
    UNION
    SELECT m.member FROM operators JOIN pg_auth_members m ON m.roleid = operators.oid
)
SELECT json_build_object(
    'version', version,
    'database', current_database(),
    'schemas', (
        SELECT json_agg(nspname ORDER BY nspname) FROM pg_namespace
        WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('information_schema', 'zoneproof')),
    'relations', (
        SELECT json_agg(json_build_object(
            'schema', r.nspname, 'name', r.relname, 'kind', r.relkind,
            'columns', (
                SELECT json_agg(attname ORDER BY attnum) FROM pg_attribute
                WHERE attrelid = r.relid AND attnum > 0 AND NOT attisdropped),
            'key', t.key_name, 'key_type', zoneproof.key_type(t.key_type),
            'reads_sharded', r.relkind IN ('v', 'm') AND r.relid IN (TABLE readers)
        ) ORDER BY r.nspname, r.relname)
        FROM zoneproof.relations r
        LEFT JOIN (SELECT relid, key_name, key_type FROM zoneproof.tables) t USING (relid)),
    'functions', (
        SELECT json_agg(json_build_object(
            'schema', nspname, 'name', proname, 'aggregate', aggregate, 'opaque', opaque
        ) ORDER BY nspname, proname, aggregate, opaque)
        FROM (SELECT DISTINCT nspname, proname, aggregate, NOT (immutable OR compiled) AS opaque
            FROM zoneproof.functions) f),
    'roles', (
        SELECT json_agg(json_build_object(
            'name', rolname, 'verifier', rolpassword, 'operator', oid IN (TABLE operators)
        ) ORDER BY rolname)
        FROM pg_authid
        WHERE rolcanlogin AND NOT rolsuper AND starts_with(rolpassword, 'SCRAM-SHA-256$'))
) AS document
FROM zoneproof.ddl;

-- The catalog without its roles, as the calling transaction sees it. A router
-- routes by it after that transaction's own DDL.
CREATE FUNCTION zoneproof.layout() RETURNS text
STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT (document::jsonb - 'roles')::text FROM zoneproof.catalog);
