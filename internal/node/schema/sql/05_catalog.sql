-- The catalog that routers read, in the JSON form of catalog.Catalog. A listing is all that it says under one name in one schema.
--
-- A backend plans a query of PL/pgSQL only when it gets there, and planning is most of what these cost.
-- So each part that few relations have is behind a test. None of this locks a user's relation.

CREATE OR REPLACE FUNCTION zoneproof.describe_copy(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN jsonb_build_object(
        'unique', (
            SELECT jsonb_agg(DISTINCT attname ORDER BY attname) FROM pg_index JOIN pg_attribute ON attrelid = indrelid
            WHERE indrelid = relation AND indisunique AND indexprs IS NULL AND indpred IS NULL AND attnum = ANY (indkey[:indnkeyatts - 1])),
        'primary_key', (
            SELECT jsonb_agg(attname ORDER BY array_position(conkey, attnum)) FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid
            WHERE conrelid = relation AND contype = 'p' AND NOT condeferrable AND attnum = ANY (conkey)),
        'floats', (
            SELECT jsonb_agg(attname ORDER BY attnum) FROM pg_attribute
            WHERE attrelid = relation AND pg_basetype(atttypid) IN ('float4'::regtype, 'float8'::regtype)),
        'sortable', (
            SELECT jsonb_agg(attname ORDER BY attnum) FROM pg_attribute
            WHERE attrelid = relation AND attnum > 0 AND (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation) IS NOT false
                AND (pg_basetype(atttypid) = ANY ('{bool,bytea,date,int2,int4,int8,name,text,time,timestamp,timestamptz,uuid,varchar}'::regtype[])
                    OR atttypid = 'numeric'::regtype AND atttypmod >= 0 OR atttypid IN (SELECT enumtypid FROM pg_enum))),
        -- Its bits are 1 for a row, 2 before, 8 delete and 16 update.
        'triggers_first', EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgtype & 3 = 3 AND tgtype & 24 <> 0));
END $$;

CREATE OR REPLACE FUNCTION zoneproof.describe_defaults(relation oid, key smallint) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    drawing constant integer[] := ARRAY(SELECT attnum FROM zoneproof.sequences_of(relation));
    c record;
    defaults jsonb[];
    numbered name[];
    ticking name[];
    called jsonb;
BEGIN
    FOR c IN
        SELECT attname, attnum, atttypid, attidentity, attgenerated, d.oid, adbin, typdefault, typdefaultbin,
            (SELECT sql FROM zoneproof.deparsed WHERE relid = relation AND column_name = attname)
        FROM pg_attribute LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum),
            LATERAL (SELECT typdefault, typdefaultbin FROM pg_type WHERE oid = atttypid LIMIT 1) AS t
        WHERE attrelid = relation AND attnum > 0 AND (atthasdef OR attidentity <> '' OR NOT zoneproof.is_plain(atttypid)) ORDER BY attnum
    LOOP
        IF c.sql IS NOT NULL THEN
            defaults := defaults || jsonb_build_object('column', c.attname, 'sql', c.sql, 'type', format_type(c.atttypid, -1), 'clock', zoneproof.reads_clock(c.sql));
        END IF;
        IF c.attidentity <> '' OR strpos(c.typdefault, 'nextval') > 0 OR c.attnum = ANY (drawing) THEN
            numbered := numbered || c.attname;
        END IF;
        IF zoneproof.varying_calls(coalesce(c.adbin, c.typdefaultbin)) && ('{clock_timestamp,timeofday,uuidv7}' || CASE WHEN c.adbin IS NULL THEN '{""}'::name[] END) THEN
            ticking := ticking || c.attname;
        END IF;
        IF c.attnum <> key AND c.attgenerated = '' AND (c.atttypid >= 16384 OR zoneproof.calls_user_code('pg_attrdef', c.oid)) THEN
            SELECT coalesce(called, '{}') || jsonb_build_object(c.attname, zoneproof.calls(array_agg(refobjid))) INTO called FROM pg_depend
            WHERE classid = CASE WHEN c.oid IS NULL THEN 'pg_type'::regclass ELSE 'pg_attrdef'::regclass END
                AND objid = coalesce(c.oid, c.atttypid) AND refclassid = 'pg_proc'::regclass;
        END IF;
    END LOOP;
    RETURN jsonb_build_object('defaults', (SELECT jsonb_agg(d ORDER BY d ->> 'column' COLLATE "C") FROM unnest(defaults) AS d),
        'numbered', numbered, 'ticking', ticking, 'called', nullif(jsonb_strip_nulls(called), '{}'), 'sequences', zoneproof.drawn_sequences(relation));
END $$;

-- The relations that a view's query reads, at any depth. Reading a materialized view runs no query.
CREATE OR REPLACE FUNCTION zoneproof.sources_of(view oid) RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE read (id) AS (
        SELECT view UNION SELECT under FROM read, zoneproof.read_by_rules(id) AS under WHERE id = view OR (SELECT relkind <> 'm' FROM pg_class WHERE oid = id))
    TABLE read;
END $$;

-- Whether one of those is a sharded or a reference table.
CREATE OR REPLACE FUNCTION zoneproof.reads_sharded(view oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM zoneproof.sources_of(view) AS id WHERE (SELECT key IS NOT NULL OR copied FROM zoneproof.placements WHERE relid = id));
END $$;

-- In the JSON form of catalog.Relation, but for its name.
CREATE OR REPLACE FUNCTION zoneproof.describe_relation(relation oid, kind "char", owner oid, hooks jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    placed zoneproof.placements;
    document jsonb;
    has_defaults boolean;
BEGIN
    SELECT * INTO placed FROM zoneproof.placements WHERE relid = relation;
    SELECT jsonb_build_object('kind', kind, 'reference', placed.copied, 'hooks', hooks,
        'columns', array_agg(attname), 'user_types', bool_or(atttypid >= 16384),
        'objects', array_agg(attname) FILTER (WHERE oids <> 'number'), 'numbers', array_agg(attname) FILTER (WHERE oids = 'number'),
        'integers', array_agg(attname) FILTER (WHERE placed.key IS NOT NULL AND pg_basetype(atttypid) IN ('int4'::regtype, 'int8'::regtype)),
        'times', jsonb_object_agg(attname, times) FILTER (WHERE times IS NOT NULL),
        'key', any_value(attname) FILTER (WHERE is_key), 'key_type', zoneproof.key_type(any_value(atttypid) FILTER (WHERE is_key)),
        'key_place', (SELECT array_position(conkey, placed.key) FROM pg_constraint WHERE conrelid = relation AND contype = 'p' AND placed.key IS NOT NULL),
        'key_cuts', nullif(bool_or(is_key AND atttypmod >= 0), false)), bool_or(may_default)
    INTO document, has_defaults FROM (
        SELECT attname, atttypid, atttypmod, attnum = placed.key AS is_key, zoneproof.oid_form(atttypid) AS oids, zoneproof.time_form(atttypid) AS times,
            atthasdef OR attidentity <> '' OR NOT zoneproof.is_plain(atttypid) AS may_default
        FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS columns;
    IF has_defaults THEN
        document := document || zoneproof.describe_defaults(relation, placed.key);
    END IF;
    IF placed.copied IS NOT TRUE AND hooks @> '[{"on": "u", "relation": {}}]' THEN
        document := document || jsonb_build_object('cascading', (
            SELECT array_agg(DISTINCT attname ORDER BY attname) FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
            WHERE confrelid = relation AND confupdtype IN ('c', 'n', 'd') AND oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = relation))
            HAVING bool_and(attgenerated = '' AND pg_basetype(atttypid) <> 'tsvector'::regtype))); -- tsvector_update_trigger is no hook
    END IF;
    IF EXISTS (SELECT FROM unnest(zoneproof.leaves_of(relation)) AS leaf
        WHERE (SELECT true FROM pg_trigger WHERE tgrelid = leaf AND tgfoid = 'suppress_redundant_updates_trigger'::regproc LIMIT 1))
    THEN
        document := document || '{"suppresses": true}';
    END IF;
    IF placed.copied THEN
        document := document || zoneproof.describe_copy(relation);
    ELSIF kind = 'S' THEN
        document := document || jsonb_build_object('stride', (SELECT increment FROM zoneproof.interleaved WHERE relid = relation));
    ELSIF kind = 'v' AND zoneproof.reads_sharded(relation) THEN
        document := document || '{"reads_sharded": true}' || jsonb_build_object(
            'definition', (SELECT sql FROM zoneproof.deparsed WHERE relid = relation AND events = 'siud'), 'owner', pg_get_userbyid(owner),
            'hooks', (SELECT jsonb_agg(jsonb_build_object('on', 's', 'sql', sql) ORDER BY sql) FROM ( -- what its definition doesn't show
                SELECT sql FROM pg_rewrite, zoneproof.operator_uses(tableoid, oid) AS sql WHERE ev_class = relation
                UNION ALL
                SELECT hook ->> 'sql' FROM jsonb_array_elements(hooks) AS hook WHERE hook ->> 'sql' = 'SELECT zoneproof.checks_clock()') AS unseen (sql)));
    ELSIF EXISTS (SELECT FROM zoneproof.global_indexes WHERE relid = relation) THEN
        document := document || jsonb_build_object('indexes', (
            SELECT jsonb_agg(jsonb_build_object('id', id, 'column', attname, 'type', key_type, 'ready', ready,
                'async', nullif(async, false), 'filled', nullif(filled, false)) ORDER BY id)
            FROM zoneproof.indexed_columns WHERE relid = relation AND key_type IS NOT NULL), 'uniques', zoneproof.describe_uniques(relation));
    END IF;
    RETURN jsonb_strip_nulls(document || jsonb_build_object('foreign_keys',
        (SELECT jsonb_object_agg(conname, id) FROM zoneproof.spanning_keys_of(relation) WHERE conrelid = relation)));
END $$;

-- Whether any type may have code, which takes a domain's check or a cast.
CREATE OR REPLACE FUNCTION zoneproof.has_type_code() RETURNS boolean STABLE
RETURN EXISTS (SELECT FROM pg_constraint WHERE contypid BETWEEN 16384 AND 4294967295 AND contypid <> 'zoneproof.timeless'::regtype)
    OR EXISTS (SELECT FROM pg_cast WHERE oid >= 16384);

CREATE OR REPLACE FUNCTION zoneproof.listings_of(schemas name[], names name[]) RETURNS TABLE (schema name, name name, relation jsonb, functions jsonb)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    typed constant boolean := zoneproof.has_type_code();
    namespaces constant oid[] := ARRAY(SELECT (SELECT oid FROM pg_namespace WHERE nspname = wanted) FROM unnest(schemas) AS wanted);
    relations constant oid[] := ARRAY(
        SELECT (SELECT oid FROM pg_class WHERE relname = wanted AND relnamespace = namespace AND relkind IN ('r', 'p', 'v', 'm', 'S'))
        FROM unnest(namespaces, names) AS listed (namespace, wanted));
    hooks constant jsonb := zoneproof.hooks_of(ARRAY(SELECT relid FROM unnest(relations) AS relid WHERE (SELECT relkind <> 'S' FROM pg_class WHERE oid = relid)));
    namespace oid;
    id oid;
BEGIN
    FOR schema, name, namespace, id IN SELECT * FROM unnest(schemas, names, namespaces, relations) LOOP
        SELECT jsonb_build_object('schema', schema, 'name', name) || zoneproof.describe_relation(id, relkind, relowner, hooks -> id::text)
        INTO relation FROM pg_class WHERE oid = id;
        functions := zoneproof.routines(namespace, name, typed);
        RETURN NEXT;
    END LOOP;
END $$;

-- Some listings, in the form of a catalog. Types go by their names alone, and arrays are left out. A call can't cast to a row.
CREATE OR REPLACE FUNCTION zoneproof.listed(schemas name[], names name[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    RETURN (SELECT jsonb_build_object(
            'relations', jsonb_agg(relation ORDER BY schema, name) FILTER (WHERE relation IS NOT NULL),
            'functions', jsonb_path_query_array(jsonb_agg(functions ORDER BY schema, name) FILTER (WHERE functions IS NOT NULL), '$[*][*]'))
        FROM zoneproof.listings_of(schemas, names)
    ) || jsonb_build_object(
        'time_types', (
            SELECT jsonb_object_agg(name, callable) FROM (SELECT DISTINCT unnest(names)) AS listed (name), LATERAL (
                SELECT bool_or(typtype <> 'c') AS callable FROM pg_type WHERE typname = name AND typtype <> 'b' AND oid::bigint >= 16384
                    AND typnamespace <> 'zoneproof'::regnamespace AND zoneproof.time_form(oid) IS NOT NULL) AS timed
            WHERE callable IS NOT NULL),
        'schemas', (
            SELECT jsonb_agg(nspname ORDER BY nspname) FROM pg_namespace
            WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('information_schema', 'zoneproof')));
END $$;

-- The rest of the catalog. Whatever a relation or a function adds to this must show in its marks: see 05_listings.sql.
CREATE OR REPLACE FUNCTION zoneproof.unlisted() RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = on AS $$
BEGIN
    RETURN jsonb_build_object(
        -- A node of release 0.2.0 drops the fields that it doesn't know, so routers must read the catalog again from a later one.
        'revision', (SELECT least(max(number), CASE WHEN current_setting('event_source') <> 'zoneproof' THEN 3 END) FROM zoneproof.revisions),
        'database', current_database(),
        'shards', (SELECT nullif(count(*), cardinality(zoneproof.range_starts())) FROM zoneproof.holdings WHERE zoneproof.has_joined()), -- a constant could lag the version
        'stores_pid', zoneproof.stores_pid(),
        'stored_calls', zoneproof.stored_calls(),
        'nests_objects', EXISTS (SELECT FROM pg_class WHERE relkind = 'c' AND zoneproof.oid_form(reltype) = 'row'),
        'own_languages', EXISTS (
            SELECT FROM (SELECT oid FROM pg_ts_config UNION ALL SELECT oid FROM pg_ts_dict
                UNION ALL SELECT oid FROM pg_collation WHERE collnamespace <> 'zoneproof'::regnamespace) AS named WHERE oid >= 16384),
        'checks_time', EXISTS (TABLE zoneproof.timed_checks),
        'wraps_clock', true,
        'defers_keys', EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND condeferrable),
        'shadows', (SELECT json_agg(json_build_object('schema', nspname, 'name', name) ORDER BY nspname, name) FROM zoneproof.shadows),
        'settings', (
            SELECT json_agg(json_build_object('role', rolname, 'name', lower(split_part(given, '=', 1)), 'value', substr(given, strpos(given, '=') + 1))
                ORDER BY rolname, in_database DESC, place)
            FROM zoneproof.stored_settings LEFT JOIN pg_authid ON oid = role, unnest(config) WITH ORDINALITY AS listed (given, place)),
        'groups', zoneproof.role_groups(),
        'role_names', (
            SELECT json_agg(json_build_object('name', name, 'since', since, 'until', until, 'now', rolname) ORDER BY name, since, until, rolname)
            FROM zoneproof.role_names JOIN pg_authid ON oid = role WHERE since > 0 OR until IS NOT NULL),
        'roles', (
            SELECT json_agg(json_build_object(
                'name', rolname, 'verifier', CASE WHEN zoneproof.limits_would_hold(oid) THEN rolpassword END,
                'password_since', (SELECT since FROM zoneproof.logins WHERE role = oid),
                'operator', zoneproof.acts_as(oid, 'zoneproof_operator'),
                'consumer', zoneproof.acts_as(oid, 'zoneproof_consumer'),
                'barred', NOT has_database_privilege(oid, current_database(), 'CONNECT'),
                'connections', connections, 'valid_until', CASE WHEN valid_until IS NOT NULL THEN greatest(1, ceil(extract(epoch FROM valid_until)))::bigint END
            ) ORDER BY rolname)
            FROM pg_authid LEFT JOIN zoneproof.role_limits ON role = oid
            WHERE rolcanlogin AND NOT rolsuper AND starts_with(rolpassword, 'SCRAM-SHA-256$')));
END $$;

CREATE OR REPLACE VIEW zoneproof.listed_names (nspname, name) AS
SELECT zoneproof.schema_name(namespace), name FROM (
    SELECT relnamespace, relname FROM pg_class WHERE oid >= 16384 AND relkind = 'S'
    UNION SELECT typnamespace, typname FROM pg_type WHERE oid >= 16384 AND (typtype <> 'b' OR (SELECT zoneproof.has_type_code()))
    UNION SELECT pronamespace, proname FROM pg_proc WHERE oid >= 16384
    UNION SELECT oprnamespace, oprname FROM pg_operator WHERE oid >= 16384
) AS named (namespace, name) WHERE namespace <> 'zoneproof'::regnamespace;

CREATE OR REPLACE VIEW zoneproof.catalog AS
SELECT (zoneproof.unlisted() || jsonb_build_object('version', version)
    || (SELECT zoneproof.listed(array_agg(nspname), array_agg(name)) FROM zoneproof.listed_names))::json AS document
FROM zoneproof.ddl;

-- The catalog without its roles, as the calling transaction sees it. A router
-- routes by it after that transaction's own DDL.
CREATE OR REPLACE FUNCTION zoneproof.layout() RETURNS text
STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT (document::jsonb - 'roles' - 'role_names' - 'groups')::text FROM zoneproof.catalog);
