-- The users' code that a statement runs without naming it, in the JSON form of catalog.Hook.

CREATE OR REPLACE FUNCTION zoneproof.name_of(relation oid) RETURNS jsonb
STABLE RETURN (SELECT jsonb_build_object('schema', nspname, 'name', relname) FROM zoneproof.relations WHERE relid = relation);

CREATE OR REPLACE FUNCTION zoneproof.hook(events text, sql text) RETURNS jsonb
STABLE RETURN jsonb_build_object('on', events, 'sql', sql);

-- The defaults that a table's foreign keys set, and whether such a key leads from a sharded table to a reference table.
-- One that reads the clock is a hook on the event f, which only that key passes on.
CREATE OR REPLACE VIEW zoneproof.cascaded_defaults (relid, tree, from_copies, parent, event) AS
SELECT conrelid, coalesce(adbin, typdefaultbin)::text, referred.copied AND referring.key IS NOT NULL, confrelid, event FROM pg_constraint
CROSS JOIN LATERAL (VALUES ('u', confupdtype, conkey), ('d', confdeltype, coalesce(confdelsetcols, conkey))) AS actions (event, action, assigned)
LEFT JOIN zoneproof.placements referred ON referred.relid = confrelid
LEFT JOIN zoneproof.placements referring ON referring.relid = conrelid
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (assigned)
JOIN pg_type t ON t.oid = atttypid
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE action = 'd';

CREATE OR REPLACE VIEW zoneproof.truncation_triggers AS
SELECT tgrelid FROM pg_trigger WHERE tgtype & 32 > 0 AND tgfoid IS DISTINCT FROM (SELECT to_regproc('zoneproof.before_truncate'));

CREATE OR REPLACE FUNCTION zoneproof.hooks_of_trigger(t pg_trigger) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    events constant text := concat(CASE WHEN t.tgtype & 4 > 0 THEN 'i' END, CASE WHEN t.tgtype & 16 > 0 THEN 'u' END,
        CASE WHEN t.tgtype & 8 > 0 THEN 'd' END, CASE WHEN t.tgtype & 32 > 0 THEN 't' END);
BEGIN
    IF t.tgenabled IN ('O', 'A') OR t.tgenabled = 'R' AND (SELECT copied FROM zoneproof.placements WHERE relid = t.tgrelid) THEN -- see keep_copies
        RETURN QUERY
        SELECT jsonb_build_object('on', events, 'trigger', jsonb_build_object('schema', zoneproof.schema_name(pronamespace), 'name', proname),
            'after', t.tgtype & 66 = 0, -- 2 is BEFORE, and 64 INSTEAD OF
            'per_statement', t.tgtype & 1 = 0, 'deferrable', t.tgdeferrable, 'rows', array_remove(ARRAY[t.tgoldtable, t.tgnewtable], NULL))
            || coalesce((SELECT jsonb_build_object('columns', array_agg(attname ORDER BY attnum)) FROM pg_attribute
                WHERE attrelid = t.tgrelid AND attnum = ANY (t.tgattr) HAVING bool_and(attgenerated = '')), '{}')
        FROM pg_proc WHERE oid = t.tgfoid AND oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace;
        IF t.tgqual IS NOT NULL THEN
            RETURN QUERY
            SELECT zoneproof.hook(events, sql) FROM (
                SELECT zoneproof.calls(ARRAY[refobjid]) FROM pg_depend
                WHERE classid = 'pg_trigger'::regclass AND objid = t.oid AND refclassid = 'pg_proc'::regclass AND refobjid <> t.tgfoid
                UNION ALL SELECT 'SELECT CURRENT_TIMESTAMP' WHERE zoneproof.tree_reads_clock(t.tgqual)
                UNION ALL SELECT zoneproof.operator_uses('pg_trigger', t.oid)) AS conditions (sql)
            WHERE sql IS NOT NULL;
        END IF;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.calls_in(tree pg_node_tree) RETURNS oid[] IMMUTABLE
RETURN ARRAY(SELECT called[1]::oid FROM regexp_matches(tree::text, ':(?:op)?funcid ([0-9]+)', 'g') AS called);

-- Those that don't pass an event on. Some may come twice.
CREATE OR REPLACE FUNCTION zoneproof.own_hooks(relation oid) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stored record;
BEGIN
    RETURN QUERY
    SELECT zoneproof.hooks_of_trigger(t) FROM pg_trigger t
    WHERE tgrelid = relation AND NOT tgisinternal AND NOT zoneproof.bounds_rows(tgfoid) AND (zoneproof.calls_user_code(tableoid, oid) OR zoneproof.tree_reads_clock(tgqual))
    UNION ALL
    SELECT jsonb_build_object('on', events, 'sql', sql, 'rows', (SELECT ARRAY[relname] FROM pg_class WHERE oid = relation AND relkind <> 'v'))
    FROM zoneproof.deparsed WHERE relid = relation AND column_name IS NULL
    UNION ALL
    SELECT zoneproof.hook(CASE WHEN casts THEN 'siud' ELSE 'iu' END, sql)
    FROM pg_attribute, zoneproof.type_code(atttypid) WHERE attrelid = relation AND attnum > 0 AND atttypid >= 16384 AND sql IS NOT NULL
    UNION ALL
    SELECT zoneproof.hook('iu', sql) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid, zoneproof.calls(zoneproof.calls_in(typdefaultbin)) AS sql
    WHERE attrelid = relation AND attnum > 0 AND atttypid >= 16384 AND NOT atthasdef AND typdefaultbin IS NOT NULL AND sql IS NOT NULL
    UNION ALL
    SELECT zoneproof.unique_hooks(relation)
    UNION ALL
    SELECT zoneproof.foreign_key_hooks(relation);

    FOR stored IN SELECT * FROM zoneproof.expressions_of(relation) WHERE kind <> 'key' LOOP
        IF stored.kind = 'check' AND zoneproof.tree_reads_clock(stored.tree) THEN
            RETURN QUERY SELECT zoneproof.hook('iu', zoneproof.calls(ARRAY[marker])) FROM zoneproof.timed_checks WHERE oid = stored.objid;
        END IF;
        IF stored.kind <> 'unused' AND zoneproof.makes_time(stored.tree) THEN
            RETURN NEXT zoneproof.hook(stored.events, 'SELECT zoneproof.checks_clock()');
        END IF;
        IF stored.kind NOT IN ('trigger', 'domain') AND zoneproof.calls_user_code(stored.classid, stored.objid) THEN
            RETURN QUERY SELECT zoneproof.hook(CASE stored.events WHEN 'iu' THEN 'iu' ELSE 'siud' END, zoneproof.operator_uses(stored.classid, stored.objid));
        END IF;
    END LOOP;

    IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND 'd' IN (confupdtype, confdeltype)) THEN
        RETURN QUERY
        SELECT zoneproof.hook('u', 'SELECT') FROM zoneproof.cascaded_defaults -- it counts as code if it may depend on a setting
        WHERE relid = relation AND from_copies AND zoneproof.may_read_settings(tree)
        UNION ALL
        SELECT zoneproof.hook('f', 'SELECT CURRENT_TIMESTAMP') FROM zoneproof.cascaded_defaults WHERE relid = relation AND zoneproof.tree_reads_clock(tree);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.read_by_rules(relation oid) RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    rule oid;
BEGIN
    FOR rule IN SELECT oid FROM pg_rewrite WHERE ev_class = relation LOOP
        RETURN QUERY SELECT DISTINCT refobjid FROM pg_depend
        WHERE classid = 'pg_rewrite'::regclass AND objid = rule AND refclassid = 'pg_class'::regclass AND refobjid <> relation AND refobjid::bigint >= 16384;
    END LOOP;
END $$;

-- The relations to which one passes events on. TRUNCATE CASCADE follows every foreign key, whatever its actions.
CREATE OR REPLACE FUNCTION zoneproof.passes_of(relation oid) RETURNS TABLE (target oid, events text, cascades boolean)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    key record;
BEGIN
    RETURN QUERY SELECT child, unnest('{iud,t}'::text[]), false FROM zoneproof.children_of(relation) AS child
        UNION ALL SELECT zoneproof.read_by_rules(relation), 'iud', false;
    FOR key IN
        SELECT c.* FROM pg_depend, LATERAL (SELECT oid, conrelid, confupdtype, confdeltype FROM pg_constraint WHERE oid = objid AND confrelid = relation LIMIT 1) AS c
        WHERE refclassid = 'pg_class'::regclass AND refobjid = relation AND classid = 'pg_constraint'::regclass AND deptype = 'n'
    LOOP
        IF EXISTS (SELECT FROM zoneproof.spanning_keys WHERE conid = key.oid) THEN -- its actions are statements of their own
            RETURN QUERY SELECT key.conrelid, 't', false;
            CONTINUE;
        END IF;
        RETURN QUERY SELECT key.conrelid, passed, passed <> 't' FROM unnest(ARRAY['t', CASE WHEN key.confupdtype IN ('c', 'n', 'd') THEN 'u' END,
            CASE WHEN key.confdeltype = 'c' THEN 'd' WHEN key.confdeltype IN ('n', 'd') THEN 'ud' END]) AS passed WHERE passed IS NOT NULL;
        IF 'd' IN (key.confupdtype, key.confdeltype) THEN
            RETURN QUERY SELECT relid, event || 'f', true FROM zoneproof.cascaded_defaults
            WHERE relid = key.conrelid AND parent = relation AND zoneproof.tree_reads_clock(tree);
        END IF;
    END LOOP;
END $$;

-- The hooks of some relations, and of all to which those pass events on, by OID. An event is passed on only towards some code.
CREATE OR REPLACE FUNCTION zoneproof.hooks_of(relations oid[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    passed constant text[] := ARRAY(SELECT events FROM unnest(relations) AS relid, zoneproof.passes_of(relid));
    truncates boolean := false;
BEGIN
    IF passed <> '{}' THEN
        truncates := EXISTS (TABLE zoneproof.truncation_triggers);
    END IF;
    IF 't' = ALL (passed) AND NOT truncates THEN
        RETURN (SELECT jsonb_object_agg(relid, (SELECT jsonb_agg(DISTINCT hook ORDER BY hook) FROM zoneproof.own_hooks(relid) AS hook)) FROM unnest(relations) AS relid);
    END IF;
    RETURN (WITH RECURSIVE reached (relid) AS (
        SELECT unnest(relations)
        UNION
        SELECT target FROM reached, zoneproof.passes_of(relid) WHERE events <> 't' OR truncates
    ), passes AS MATERIALIZED (
        SELECT * FROM reached, zoneproof.passes_of(relid)
    ), own AS MATERIALIZED (
        SELECT relid, hook FROM reached, zoneproof.own_hooks(relid) AS hook
    ), sources (by_target) AS MATERIALIZED (
        SELECT jsonb_object_agg(target, relids) FROM (SELECT concat(target, events = 't'), jsonb_agg(relid) FROM passes GROUP BY 1) AS grouped (target, relids)
    ), hooked (relid, on_truncation) AS (
        SELECT relid, unnest(ARRAY[false, strpos(hook ->> 'on', 't') > 0]) FROM own
        UNION
        SELECT source::oid, on_truncation FROM hooked, unnest(ARRAY(SELECT jsonb_array_elements_text((TABLE sources) -> concat(relid, on_truncation)))) AS source
    )
    SELECT jsonb_object_agg(relid, hooks) FROM (
        SELECT relid, jsonb_agg(DISTINCT hook ORDER BY hook) AS hooks FROM (
            TABLE own
            UNION ALL
            SELECT relid, jsonb_build_object('on', events, 'after', cascades, 'relation', zoneproof.name_of(target))
            FROM passes WHERE (concat(target, events = 't') IN (SELECT concat(relid, on_truncation) FROM hooked)) IS true
        ) AS found GROUP BY relid) AS grouped);
END $$;
