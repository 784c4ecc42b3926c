-- Says whether the DDL since a version of the catalog concerns this transaction, so
-- that a migration fails no transaction on other tables.
--
-- The record is a constant, since a row would be hidden from an older snapshot:
--   version     the catalog's
--   author      the transaction that made it
--   since       the oldest version for which "relations" tells the whole story
--   relations   the last version that changed each, by OID
--   indexes     those of each of them that is sharded or copied
--   outline     a digest of what a statement may depend on without locking it
--   catches     whether a user's function might undo a subtransaction, and so free its locks
--   deferring   the tables with a user's trigger that can be put off until the commit
--   defers_code whether any trigger that is put off might reach a user's function

-- Code, types, schemas, roles and letters, and the names that a search path chooses among.
CREATE OR REPLACE FUNCTION zoneproof.outline() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = on AS $$
DECLARE
    composites oid[];
    namesakes numeric;
BEGIN
    SELECT array_agg(type) FILTER (WHERE type <> 0), sum(hash) INTO composites, namesakes FROM (
        SELECT CASE relkind WHEN 'c' THEN reltype ELSE 0 END, bit_xor(hashoidextended(oid, hashnameextended(relname, relnamespace::bigint))) FROM pg_class
        WHERE relkind IN ('r', 'S', 'p', 'v', 'm', 'c') AND oid::bigint >= 16384 AND relnamespace <> 'zoneproof'::regnamespace
        GROUP BY 1, relname HAVING count(*) > 1 OR CASE relkind WHEN 'c' THEN reltype ELSE 0 END <> 0) AS named (type, hash);
    RETURN (SELECT encode(sha256(convert_to(concat(namesakes, ' ', string_agg(fact, ' ' ORDER BY fact COLLATE "C")), 'UTF8')), 'hex') FROM (
        SELECT (oid, xmin)::text FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace
        UNION ALL SELECT (oid, xmin)::text FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT (oid, xmin)::text FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT (oid, xmin)::text FROM pg_constraint WHERE conrelid = 0 AND contypid >= 16384
        UNION ALL SELECT (oid, xmin)::text FROM pg_type WHERE typcategory <> 'A' AND typrelid = 0 AND oid::bigint >= 16384
        UNION ALL SELECT (oid, xmin)::text FROM pg_type WHERE oid = ANY (composites)
        UNION ALL SELECT (oid, xmin)::text FROM pg_namespace
        UNION ALL SELECT (oid, xmin)::text FROM pg_authid
        UNION ALL SELECT (oid, xmin)::text FROM pg_auth_members
        UNION ALL SELECT (datctype, datdba, datacl)::text FROM pg_database
    ) AS facts (fact));
END $$;

-- A check that reads it must allow views, which pg_dump's session forbids.
CREATE OR REPLACE VIEW zoneproof.own_locks AS
SELECT relation, mode FROM pg_locks WHERE locktype = 'relation' AND pid = zoneproof.backend_pid() AND relation >= 16384;

CREATE OR REPLACE VIEW zoneproof.deferring_tables (relid) AS
SELECT relid FROM pg_trigger JOIN zoneproof.relations ON relid = tgrelid WHERE tgdeferrable AND NOT tgisinternal;

-- Follows each statement of DDL. Whatever changes a relation takes a stronger lock than DML does.
CREATE OR REPLACE FUNCTION zoneproof.record_ddl() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    remembered constant integer := 64;
    earlier jsonb := zoneproof.recent_ddl();
    outline text := zoneproof.outline();
    raised bigint := (SELECT version FROM zoneproof.ddl);
    since bigint := CASE WHEN outline = earlier ->> 'outline' THEN greatest((earlier -> 'since')::bigint, raised - remembered) ELSE raised END;
    deferring jsonb;
BEGIN
    SELECT jsonb_object_agg(id, true) INTO deferring
    FROM (SELECT jsonb_object_keys(nullif(earlier -> 'deferring', 'null'))::oid UNION ALL SELECT zoneproof.touched_in('pg_class')) AS candidates (id)
    WHERE (SELECT true FROM pg_trigger WHERE tgrelid = id AND tgdeferrable AND NOT tgisinternal LIMIT 1);
    PERFORM zoneproof.define_constant('recent_ddl', jsonb_build_object(
        'version', raised, 'author', pg_current_xact_id(), 'since', since, 'outline', outline,
        'catches', EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
            WHERE p.oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND lanname NOT IN ('c', 'internal')
                AND (lanname NOT IN ('sql', 'plpgsql') OR prosrc ~* '\mexception\s*(when\M|--|/\*)|\mexecute\M')),
        'deferring', deferring, 'defers_code', deferring IS NOT NULL
            OR zoneproof.has_user_code() AND EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable AND tgisinternal),
        'indexes', jsonb_object_agg(relid, ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relid::oid))
            FILTER (WHERE (SELECT key IS NOT NULL OR copied FROM zoneproof.placements p WHERE p.relid = latest.relid::oid)),
        'relations', coalesce(jsonb_object_agg(relid, version), '{}')))
    FROM (
        SELECT relid, max(version) AS version FROM (
            SELECT key, value::bigint FROM jsonb_each(earlier -> 'relations')
            UNION ALL
            SELECT unnest(zoneproof.altered())::text, raised
        ) AS changes (relid, version)
        WHERE version > since GROUP BY relid
    ) AS latest;
END $$;

-- Like require_catalog, but passes an older version if nothing has changed since that
-- the transaction has used. Its steps still hold their locks when this runs.
CREATE OR REPLACE FUNCTION zoneproof.require_routing(routed bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
DECLARE
    recent jsonb := zoneproof.recent_ddl();
BEGIN
    IF routed NOT BETWEEN (recent -> 'since')::bigint AND (recent -> 'version')::bigint OR (recent -> 'catches')::boolean
        OR EXISTS (SELECT FROM zoneproof.own_locks WHERE (recent -> 'relations' -> relation::text)::bigint > routed)
    THEN
        RETURN zoneproof.require_catalog(routed);
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.has_deferring() RETURNS boolean
RETURN jsonb_typeof(zoneproof.recent_ddl() -> 'deferring') = 'object';

-- A deferred trigger runs after the last check, so no DDL may commit until it has. repeat_checks ends its audit.
CREATE OR REPLACE FUNCTION zoneproof.fence_triggers(began bigint, path name[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    written constant oid[] := zoneproof.written_if_deferring();
BEGIN
    IF written IS NOT NULL THEN
        LOCK zoneproof.ddl IN ROW SHARE MODE NOWAIT;
        PERFORM zoneproof.require_catalog(began), zoneproof.audit_triggers(written, path);
    END IF;
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RAISE SQLSTATE 'ZP001' USING MESSAGE = 'the catalog is being changed';
END $$;

CREATE OR REPLACE FUNCTION zoneproof.fence_deferred(began bigint) RETURNS boolean
RETURN zoneproof.fence_triggers(began, current_schemas(false));
