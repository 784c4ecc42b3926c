-- DDL checks and describes only the relations and functions that it has touched (journal/decisions/incremental-ddl.md).
--
-- Those are the ones that its commands name or lock, and their neighbours: whatever is checked or described
-- with their help. The object 0 of class 0 stands for everything, and any command or neighbour of an unknown kind touches that.

CREATE OR REPLACE FUNCTION zoneproof.touched_in(class regclass) RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT objid FROM zoneproof.touched WHERE classid = class;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.has_touched(class regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM zoneproof.touched WHERE classid = class OR classid = 0);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.has_touched_everything() RETURNS boolean STABLE RETURN zoneproof.has_touched(0);

CREATE OR REPLACE FUNCTION zoneproof.touch_everything() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO zoneproof.touched
    SELECT 0::oid, 0::oid
    UNION SELECT 'pg_class'::regclass, relid FROM zoneproof.relations
    UNION SELECT 'pg_proc'::regclass, oid FROM zoneproof.functions
    -- These may have been dropped.
    UNION SELECT classid, objid FROM zoneproof.objects
    UNION SELECT 'pg_class'::regclass, relid FROM zoneproof.placements
    UNION SELECT 'pg_class'::regclass, relid FROM zoneproof.interleaved
    ON CONFLICT (objid, classid) DO UPDATE SET repaired = false, verified = false WHERE touched.repaired OR touched.verified;
END $$;

-- The relation that has a constraint, a default, a policy, a rule or a trigger. It is null for anything else.
CREATE OR REPLACE FUNCTION zoneproof.holder_of(class regclass, id oid) RETURNS oid
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    CASE class
        WHEN 'pg_constraint'::regclass THEN RETURN (SELECT nullif(conrelid, 0) FROM pg_constraint WHERE oid = id);
        WHEN 'pg_attrdef'::regclass THEN RETURN (SELECT adrelid FROM pg_attrdef WHERE oid = id);
        WHEN 'pg_trigger'::regclass THEN RETURN (SELECT tgrelid FROM pg_trigger WHERE oid = id);
        WHEN 'pg_policy'::regclass THEN RETURN (SELECT polrelid FROM pg_policy WHERE oid = id);
        WHEN 'pg_rewrite'::regclass THEN RETURN (SELECT ev_class FROM pg_rewrite WHERE oid = id);
        WHEN 'pg_statistic_ext'::regclass THEN RETURN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = id);
        ELSE RETURN NULL;
    END CASE;
END $$;

-- A relation's parents and the tables that it refers to. Unless it has changed itself, only those that may pass a write on to it.
CREATE OR REPLACE FUNCTION zoneproof.used_by(relation oid, changed boolean) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(
        SELECT inhparent FROM pg_inherits WHERE inhrelid = relation
        UNION ALL
        SELECT confrelid FROM pg_constraint WHERE conrelid = relation AND contype = 'f' AND (changed
            OR confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd') OR EXISTS (SELECT FROM zoneproof.objects WHERE 'truncates' = ANY (marks)))
        UNION ALL
        SELECT sequence FROM zoneproof.sequences_of(relation) WHERE changed);
END $$;

-- An object has changed if its own definition may have. Otherwise only its hooks or its text may. The only types here are relations' rows, enums and their arrays.
CREATE OR REPLACE FUNCTION zoneproof.neighbours(class regclass, id oid, has_changed boolean) RETURNS TABLE (kind regclass, neighbour oid, changed boolean)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relations constant regclass := 'pg_class';
    types constant regclass := 'pg_type';
    own record;
    how "char";
BEGIN
    IF class = relations THEN
        SELECT relkind, relname INTO own FROM pg_class WHERE oid = id;
        IF own.relkind = 'c' THEN
            RETURN QUERY SELECT 0::regclass, 0::oid, false;
        ELSIF own.relkind IN ('i', 'I') THEN
            RETURN QUERY SELECT relations, indrelid, has_changed FROM pg_index WHERE indexrelid = id;
        ELSIF own.relkind = 'S' THEN
            RETURN QUERY SELECT relations, refobjid, true FROM pg_depend WHERE has_changed AND classid = relations AND objid = id AND deptype = 'i';
        ELSIF own.relkind = 't' THEN
            RETURN;
        ELSE
            RETURN QUERY SELECT relations, unnest(zoneproof.used_by(id, has_changed)), false
                UNION ALL SELECT relations, unnest(uses), false FROM zoneproof.objects WHERE has_changed AND classid = class AND objid = id
                UNION ALL SELECT relations, unnest(children), true FROM zoneproof.objects WHERE has_changed AND classid = class AND objid = id
                UNION ALL SELECT relations, zoneproof.children_of(id), true WHERE has_changed;
        END IF;
        IF has_changed AND starts_with(own.relname, '_') THEN -- an array type may have been renamed to make way
            RETURN QUERY SELECT classid::regclass, objid, objid <> id FROM zoneproof.objects WHERE own.relname = ANY (names)
                UNION ALL SELECT 0::regclass, 0::oid, false WHERE zoneproof.has_type_code(); -- only then are other arrays listed
        END IF;
    END IF;
    FOR kind, neighbour, how IN
        SELECT classid, objid, deptype FROM pg_depend WHERE refclassid = class AND refobjid = id AND (has_changed OR classid = 'pg_rewrite'::regclass)
    LOOP
        changed := has_changed AND kind IN (relations, types, 'pg_rewrite'::regclass);
        IF kind = 'pg_constraint'::regclass AND class = relations THEN -- a foreign key depends only on how the other table is placed
            CONTINUE WHEN how <> 'n';
            CONTINUE WHEN (SELECT contype = 'f' FROM pg_constraint WHERE oid = neighbour) AND (SELECT columns IS NOT NULL FROM zoneproof.placements WHERE relid = id);
        END IF;
        IF kind = 'pg_proc'::regclass OR kind = types AND how = 'i' AND class <> 'pg_proc'::regclass THEN
            NULL;
        ELSIF class = types AND NOT EXISTS (SELECT FROM pg_type WHERE typtype = 'e' AND oid IN (id, (SELECT typelem FROM pg_type WHERE oid = id))) THEN
            neighbour := NULL;
        ELSIF kind <> relations THEN
            neighbour := zoneproof.holder_of(kind, neighbour);
            kind := relations;
        END IF;
        IF neighbour IS NULL THEN
            SELECT 0, 0, false INTO kind, neighbour, changed;
        END IF;
        IF (kind, neighbour) <> (class, id) THEN
            RETURN NEXT;
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.touch(class regclass, VARIADIC ids oid[]) RETURNS void
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    everything boolean;
BEGIN
    WITH RECURSIVE reached (kind, id, changed) AS (
        SELECT class, unnest(ids), true
        UNION
        SELECT next.* FROM reached, zoneproof.neighbours(kind, id, changed) AS next
    ), noted AS (
        INSERT INTO zoneproof.touched SELECT DISTINCT kind, id FROM reached
        WHERE kind <> 'pg_type'::regclass AND (SELECT relkind IN ('i', 'I', 't') FROM pg_class WHERE oid = id AND tableoid = kind) IS NOT true
        ON CONFLICT (objid, classid) DO UPDATE SET repaired = false, verified = false RETURNING classid)
    SELECT bool_or(classid = 0) INTO everything FROM noted;
    IF everything THEN
        PERFORM zoneproof.touch_everything();
    END IF;
END $$;

-- Nothing changes a relation without a stronger lock than DML takes. But locks don't say which of a transaction's
-- statements took them, so a relation that an earlier one has touched counts only if again is set.
CREATE OR REPLACE FUNCTION zoneproof.touch_locked(again boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.touch('pg_class', VARIADIC array_agg(id)) FROM unnest(zoneproof.altered()) AS id
    WHERE again OR (SELECT false FROM zoneproof.touched WHERE objid = id AND classid = 'pg_class'::regclass) IS NULL
        AND (SELECT version FROM zoneproof.objects WHERE objid = id AND classid = 'pg_class'::regclass) IS DISTINCT FROM (SELECT version FROM zoneproof.ddl);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.altered() RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT DISTINCT relation FROM zoneproof.own_locks WHERE mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
        AND (SELECT relkind IN ('r', 'p', 'v', 'm', 'S') AND relnamespace <> 'zoneproof'::regnamespace FROM pg_class WHERE oid = relation));
END $$;

-- PL/pgSQL looks up a %TYPE when a backend first calls the function, and again only if the function's row has changed.
CREATE OR REPLACE FUNCTION zoneproof.outdate_column_types(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    changed record;
BEGIN
    IF NOT zoneproof.has_user_code() THEN
        RETURN;
    END IF;
    FOR changed IN
        SELECT lower(replace(relname, '"', '')) AS name, array_agg(lower(replace(attname, '"', '')) || '%type') AS uses
        FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid WHERE c.oid = ANY (relations) AND attnum > 0 AND age(a.xmin) <= 0 GROUP BY 1
    LOOP
        UPDATE pg_proc SET procost = procost WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND prosrc ~* '%\s*type\M' AND EXISTS (
            SELECT FROM regexp_replace(lower(prosrc), '"|\s*(%)\s*', '\1', 'g') AS source, unnest(changed.uses) AS use
            WHERE strpos(source, changed.name) > 0 AND strpos(source, use) > 0);
    END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.outdate_column_types FROM PUBLIC;

-- Follows each of a client's commands, in its event trigger.
CREATE OR REPLACE FUNCTION zoneproof.touch_named() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    command record;
    relations oid[];
BEGIN
    PERFORM zoneproof.require_permit('');
    FOR command IN SELECT classid::regclass, objid, command_tag, object_type FROM pg_event_trigger_ddl_commands() LOOP
        IF command.command_tag IN ('COMMENT', 'CREATE SCHEMA', 'ALTER DEFAULT PRIVILEGES', 'REVOKE') THEN
            CONTINUE;
        ELSIF command.command_tag = 'GRANT' THEN -- which names nothing, and takes no lock
            relations := relations || ARRAY(SELECT relid FROM zoneproof.interleaved WHERE (SELECT age(xmin) <= 0 FROM pg_class WHERE oid = relid));
        ELSIF command.classid = 'pg_class'::regclass THEN
            relations := relations || command.objid;
        ELSIF command.object_type IN ('function', 'procedure') THEN
            PERFORM zoneproof.touch(command.classid, command.objid);
        ELSIF command.command_tag = 'CREATE TYPE' THEN -- an enum is listed only if it hides another type, or renames an array
            PERFORM zoneproof.touch_everything() FROM pg_type WHERE oid = command.objid AND (typtype <> 'e' OR starts_with(typname, '_') OR zoneproof.names_key_type(typname));
        ELSIF command.command_tag = 'ALTER TYPE' AND (SELECT typtype = 'e' AND age(xmin) > 0 FROM pg_type WHERE oid = command.objid) THEN -- only its labels
            INSERT INTO zoneproof.touched VALUES (command.classid, command.objid) ON CONFLICT DO NOTHING;
            PERFORM zoneproof.touch(command.classid, command.objid);
        ELSE
            relations := relations || zoneproof.holder_of(command.classid, command.objid);
        END IF;
    END LOOP;
    PERFORM zoneproof.outdate_column_types(ARRAY(
        SELECT CASE classid WHEN 'pg_class'::regclass THEN objid WHEN 'pg_type'::regclass THEN (SELECT typrelid FROM pg_type WHERE oid = objid) END
        FROM pg_event_trigger_ddl_commands()));
    IF array_position(relations, NULL) > 0 THEN
        PERFORM zoneproof.touch_everything();
    ELSE
        PERFORM zoneproof.touch('pg_class', VARIADIC relations);
    END IF;
END $$;

-- A part of a relation no longer tells whose it was, but the locks do.
CREATE OR REPLACE FUNCTION zoneproof.touch_dropped() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET debug_print_rewritten = off SET debug_print_plan = off AS $$
BEGIN
    IF NOT (SELECT permitted AND repair IS NULL FROM zoneproof.ddl) THEN
        RETURN;
    END IF;
    UPDATE zoneproof.uniques SET dropped = true WHERE indexid = ANY (ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type = 'index'));
    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE CASE object_type WHEN 'type' THEN original OR normal ELSE object_type NOT IN (
        'table', 'table column', 'table constraint', 'toast table', 'default value', 'index', 'sequence', 'view', 'materialized view', 'rule', 'policy', 'trigger',
        'statistics object', 'function', 'procedure') END)
    THEN
        PERFORM zoneproof.touch_everything();
    ELSE
        PERFORM zoneproof.touch(classid, VARIADIC array_agg(objid)) FROM pg_event_trigger_dropped_objects()
        WHERE classid IN ('pg_class'::regclass, 'pg_proc'::regclass) AND object_type NOT IN ('index', 'toast table') GROUP BY classid;
        PERFORM zoneproof.touch_locked(again => true);
    END IF;
END $$;

-- A superuser's own DDL passes no check, so it leaves everything to the next statement that does.
CREATE OR REPLACE FUNCTION zoneproof.touch_later() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO zoneproof.touched SELECT 0, pg_current_xact_id()::xid::text::oid -- a key for which nobody waits
    FROM pg_event_trigger_ddl_commands() HAVING bool_and(schema_name IS NOT DISTINCT FROM 'zoneproof') IS NOT true ON CONFLICT DO NOTHING;
END $$;

-- The indexes that matter to a check or to the catalog, and that may have been built or dropped outside any transaction.
CREATE OR REPLACE VIEW zoneproof.loose_indexes AS
SELECT indrelid, indexrelid FROM pg_index
WHERE NOT indisprimary AND indexrelid::bigint >= 16384 AND (indisunique OR indexprs IS NOT NULL OR indpred IS NOT NULL);

-- Comes as a statement ends, for what no command has named.
CREATE OR REPLACE FUNCTION zoneproof.touch_unnamed() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- With the first trigger on TRUNCATE, every foreign key begins to pass that on: see used_by.
    PERFORM zoneproof.touch_everything() FROM zoneproof.touched_in('pg_class') AS id
    WHERE (SELECT true FROM zoneproof.truncation_triggers WHERE tgrelid = id LIMIT 1) AND NOT EXISTS (SELECT FROM zoneproof.objects WHERE 'truncates' = ANY (marks)) LIMIT 1;
    PERFORM zoneproof.touch('pg_class', VARIADIC array_agg(relid)) FROM (
        SELECT indrelid FROM (TABLE zoneproof.loose_indexes UNION ALL SELECT objid, unnest(loose_indexes) FROM zoneproof.objects WHERE loose_indexes IS NOT NULL) AS both_lists
        GROUP BY indrelid, indexrelid HAVING count(*) = 1
        UNION ALL
        SELECT relid FROM zoneproof.definitions WHERE superseded IS NULL AND facts @? '$.shapes.*.names' -- see names_in
    ) AS unnamed (relid) WHERE (relid IN (SELECT zoneproof.touched_in('pg_class'))) IS false;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.touch_everything, zoneproof.touch, zoneproof.touch_locked, zoneproof.touch_dropped,
    zoneproof.touch_later, zoneproof.touch_unnamed FROM PUBLIC;

-- A migration may change what is derived from any object. The next statement of DDL finds these too.
SELECT zoneproof.touch_everything();
