-- Foreign keys that span shards (rule 37). PostgreSQL's own triggers would see one shard alone, so they are disabled. Ours report obligations instead.

CREATE OR REPLACE VIEW zoneproof.spanning_constraints AS
SELECT k.id, c.* FROM zoneproof.spanning_keys k JOIN pg_constraint c ON c.oid = conid;

-- Whether one that is not local can be kept. Its two sides must spell a key alike.
CREATE OR REPLACE FUNCTION zoneproof.can_span(c pg_constraint) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (c.confmatchtype = 's' OR cardinality(c.conkey) = 1) AND c.conenforced AND NOT c.conperiod
        AND (SELECT bool_and((relkind = 'r' AND NOT copied AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = side)) IS true)
            FROM unnest(ARRAY[c.conrelid, c.confrelid]) AS side, zoneproof.table_of(side))
        AND (SELECT bool_and(zoneproof.spells_alike(own) AND zoneproof.spells_alike(other)
                AND coalesce(zoneproof.key_type(own.atttypid) = zoneproof.key_type(other.atttypid), (own.atttypid, own.atttypmod) = (other.atttypid, other.atttypmod)))
            FROM unnest(c.conkey, c.confkey) AS pair (one, two), pg_attribute own, pg_attribute other
            WHERE (own.attrelid, own.attnum, other.attrelid, other.attnum) = (c.conrelid, one, c.confrelid, two));
END $$;

-- Follows each piece of DDL on a table at either end of a foreign key. Any update of pg_class has a table's triggers read again.
CREATE OR REPLACE FUNCTION zoneproof.register_foreign_keys(relation oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    c pg_constraint;
    spans boolean;
    registered integer;
BEGIN
    FOR c IN
        SELECT * FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
            AND oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = relation UNION SELECT oid FROM pg_constraint WHERE conrelid = relation))
        ORDER BY conrelid::regclass::text COLLATE "C", conname
    LOOP
        spans := EXISTS (SELECT FROM zoneproof.foreign_keys WHERE relid = c.conrelid AND conname = c.conname AND NOT local AND NOT awaits_key);
        IF spans AND NOT zoneproof.can_span(c) THEN
            PERFORM zoneproof.refuse(format('foreign key %I of %s could refer to a row on another shard', c.conname, c.conrelid::regclass),
                'Shard the table that it refers to first, and let the foreign key pair the two shard keys. Or make that one a reference table first. See docs/constraints.md.');
        END IF;
        IF spans <> EXISTS (SELECT FROM zoneproof.spanning_keys WHERE conid = c.oid) THEN
            UPDATE zoneproof.spanning_keys SET conid = NULL WHERE conid = c.oid;
            INSERT INTO zoneproof.spanning_keys SELECT coalesce(max(id), 0) + 1, c.oid FROM zoneproof.spanning_keys HAVING spans RETURNING id INTO registered;
            PERFORM zoneproof.touch('pg_class', c.conrelid), zoneproof.touch('pg_class', c.confrelid);
            PERFORM zoneproof.report_constraint('f', registered) WHERE spans;
        END IF;
        WITH switched AS (
            UPDATE pg_trigger SET tgenabled = CASE WHEN spans THEN 'D'::"char" ELSE 'O' END
            WHERE tgconstraint = c.oid AND spans <> (tgenabled = 'D') AND tgrelid NOT IN (SELECT relid FROM zoneproof.muted) RETURNING tgrelid)
        UPDATE pg_class SET relhastriggers = true WHERE oid = ANY (ARRAY(TABLE switched));
    END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.register_foreign_keys FROM PUBLIC;

-- A trigger's condition, as report_entry is.
CREATE OR REPLACE FUNCTION zoneproof.report_key(kind text, id integer, key record) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN key IS NOT NULL THEN zoneproof.oblige(kind, id, pg_catalog.to_jsonb(key)::pg_catalog.text) END;
END $$;

-- For an update, other is the key of the row's other version.
CREATE OR REPLACE FUNCTION zoneproof.report_key(kind text, id integer, key record, other record) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.record_image_eq(key, other) THEN
        RETURN false;
    END IF;
    PERFORM zoneproof.report_mend(pg_catalog.translate(kind, 'rc', 'lg'), id, other);
    RETURN CASE WHEN key IS NOT NULL THEN zoneproof.oblige(kind, id, pg_catalog.concat(pg_catalog.to_jsonb(key), E'\n', pg_catalog.to_jsonb(other))) END;
END $$;

CREATE OR REPLACE VIEW zoneproof.foreign_key_triggers (relid, name, event, condition) AS
SELECT relid, format('zoneproof_key_%s_%s', id, name), 'AFTER ' || event, format('report_%s(%L::text, %s, %s)', reports, kind, id,
    (SELECT string_agg(format('ROW(%s)', zoneproof.column_list(relid, columns, version || '.%I')), ', ' ORDER BY place)
        FROM unnest(versions) WITH ORDINALITY AS listed (version, place)))
FROM zoneproof.spanning_constraints, LATERAL (VALUES
    (conrelid, conkey, 'insert', 'INSERT', 'key', 'r', '{new}'::text[]), (conrelid, conkey, 'update', 'UPDATE', 'key', 'r', '{new,old}'),
    (confrelid, confkey, 'delete', 'DELETE', 'key', 'd', '{old}'), (confrelid, confkey, 'change', 'UPDATE', 'key', 'c', '{old,new}'),
    -- These fire first, by their names, for a row that refers to itself.
    (conrelid, conkey, 'abandon', 'DELETE', 'mend', 'l', '{old}'), (confrelid, confkey, 'gain', 'INSERT', 'mend', 'g', '{new}')
) AS wanted (relid, columns, name, event, reports, kind, versions);

CREATE OR REPLACE FUNCTION zoneproof.spanning_keys_of(relation oid) RETURNS SETOF zoneproof.spanning_constraints
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (TABLE zoneproof.spanning_keys) THEN
        RETURN QUERY SELECT * FROM zoneproof.spanning_constraints WHERE oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = relation));
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.foreign_key_hooks(relation oid) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    c record;
BEGIN
    FOR c IN SELECT * FROM zoneproof.spanning_keys_of(relation) LOOP
        RETURN QUERY SELECT zoneproof.spanning_hooks(relation, events, ARRAY[role, 'mends'], columns)
        FROM (VALUES (c.conrelid, '{i,d}'::text[], 'refers', c.conkey), (c.confrelid, '{d,i}', 'removes', c.confkey)) AS sides (relid, events, role, columns) WHERE relid = relation;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.spanning_constraint(wanted integer) RETURNS oid STABLE SECURITY DEFINER
RETURN (SELECT conid FROM zoneproof.spanning_keys WHERE id = wanted);

CREATE OR REPLACE FUNCTION zoneproof.describe_side(relation oid, columns smallint[]) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('Schema', zoneproof.schema_name(relnamespace), 'Name', relname,
        'Open', NOT row_security_active(oid) AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT') AND has_table_privilege(oid, 'UPDATE'),
        'Strange', zoneproof.has_strangers_code(oid), 'Deletes', has_table_privilege(oid, 'DELETE'), 'Sharded', zoneproof.definition(relation, 'zoneproof_guard') <> zoneproof.guard_for(NULL),
        'Columns', (SELECT jsonb_agg(jsonb_build_object('Name', attname, 'Type', zoneproof.key_type(atttypid)) ORDER BY place)
            FROM unnest(columns) WITH ORDINALITY AS listed (number, place) JOIN pg_attribute ON attrelid = relation AND attnum = number))
        FROM pg_class WHERE oid = relation);
END $$;

-- Whether code could tell that a router, and not PostgreSQL, takes a foreign key's action. PostgreSQL
-- acts as the table's owner, from inside a trigger, and fires a statement's triggers once for all keys.
CREATE OR REPLACE FUNCTION zoneproof.shows_who_acts(c pg_constraint) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stranger constant boolean := (SELECT pg_get_userbyid(relowner) <> current_user FROM pg_class WHERE oid = c.conrelid);
BEGIN
    RETURN stranger AND 'd' IN (c.confdeltype, c.confupdtype) OR EXISTS (
        SELECT FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid = c.conrelid AND NOT tgisinternal AND tgenabled IN ('O', 'A') AND pronamespace <> 'zoneproof'::regnamespace
            AND (tgtype & 8 > 0 AND c.confdeltype = 'c' OR tgtype & 16 > 0 AND (c.confdeltype IN ('n', 'd') OR c.confupdtype IN ('c', 'n', 'd')))
            AND (stranger OR tgtype & 1 = 0 OR pg_get_triggerdef(t.oid) ~ 'pg_trigger_depth'
                OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace
                    AND concat(prosrc, pg_get_function_sqlbody(oid)) ~* 'pg_trigger_depth')));
END $$;

-- The names of a table, and of those whose rows the actions that follow from its changes may change.
CREATE OR REPLACE FUNCTION zoneproof.reached_by_actions(relation oid) RETURNS name[] STABLE
RETURN ARRAY(WITH RECURSIVE reached (relid) AS (
        SELECT relation UNION SELECT conrelid FROM reached JOIN pg_constraint ON confrelid = relid WHERE concat(confdeltype, confupdtype) ~ '[cnd]')
    SELECT relname FROM reached JOIN pg_class ON oid = relid);

CREATE OR REPLACE FUNCTION zoneproof.may_read_settings(tree text) RETURNS boolean STABLE
RETURN tree ~ '[{](SQLVALUEFUNCTION|COERCEVIAIO)' OR EXISTS (
    SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') AS called JOIN pg_proc p ON p.oid = called[1]::oid WHERE provolatile <> 'i');

-- Whether a foreign key's actions, or those that follow from them, may update a row under a check that depends on a setting. No hook shows such a check.
CREATE OR REPLACE FUNCTION zoneproof.actions_check_settings(id integer) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    updated constant oid[] := ARRAY(WITH RECURSIVE reached (relid, on_delete, on_update) AS (
            SELECT conrelid, confdeltype, confupdtype FROM pg_constraint WHERE oid = zoneproof.spanning_constraint(id)
            UNION
            SELECT conrelid, confdeltype, confupdtype FROM reached JOIN pg_constraint ON confrelid = relid WHERE concat(confdeltype, confupdtype) ~ '[cnd]')
        SELECT unnest(zoneproof.leaves_of(relid)) FROM reached WHERE on_delete IN ('n', 'd') OR on_update IN ('c', 'n', 'd'));
    types constant oid[] := ARRAY(SELECT member FROM pg_attribute, zoneproof.members_of(atttypid) WHERE attrelid = ANY (updated) AND atttypid >= 16384 AND member >= 16384);
BEGIN
    RETURN EXISTS (SELECT FROM pg_constraint
        WHERE (conrelid = ANY (updated) OR contypid = ANY (types)) AND conname <> 'zoneproof_guard' AND zoneproof.may_read_settings(conbin));
END $$;

-- In the JSON form of package spanning's foreignKey, as the calling role finds it. Null if it spans shards no more.
CREATE OR REPLACE FUNCTION zoneproof.describe_foreign_key(id integer) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('Name', conname, 'Child', zoneproof.describe_side(conrelid, conkey), 'Parent', zoneproof.describe_side(confrelid, confkey),
        'OnDelete', confdeltype, 'OnUpdate', confupdtype, 'Deferrable', condeferrable, 'Deferred', condeferred, 'NotValid', NOT convalidated,
        'ShowsWhoActs', zoneproof.shows_who_acts(c), 'Reaches', zoneproof.reached_by_actions(conrelid),
        'Cleared', zoneproof.describe_side(conrelid, coalesce(confdelsetcols, conkey)) -> 'Columns')
        FROM pg_constraint c WHERE oid = zoneproof.spanning_constraint(id));
END $$;

-- A router runs this as DDL, in the transaction in which it checks the rows.
CREATE OR REPLACE FUNCTION zoneproof.mark_validated(id integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.require_direct_call(), zoneproof.table_to_place(conrelid, NULL) FROM pg_constraint WHERE oid = zoneproof.spanning_constraint(id);
    UPDATE pg_constraint SET convalidated = true WHERE oid = zoneproof.spanning_constraint(id);
END $$;

-- The ids of those that SET CONSTRAINTS means by a name. With no schema, it takes the first of a path that has any such constraint.
CREATE OR REPLACE FUNCTION zoneproof.keys_named(schema name, wanted name, path text) RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    schemas name[] := ARRAY[schema];
BEGIN
    IF schema = '' THEN
        PERFORM zoneproof.set_config('search_path', path, true);
        schemas := pg_catalog.current_schemas(true);
        PERFORM zoneproof.set_config('search_path', 'pg_catalog, pg_temp', true);
    END IF;
    RETURN zoneproof.ids_of_keys(ARRAY(
        SELECT oid FROM pg_constraint, array_position(schemas, zoneproof.schema_name(connamespace)) AS place
        WHERE conname = wanted AND place IS NOT NULL ORDER BY place FETCH FIRST ROW WITH TIES));
END $$;

CREATE OR REPLACE FUNCTION zoneproof.ids_of_keys(constraints oid[]) RETURNS json STABLE SECURITY DEFINER
RETURN to_json(ARRAY(SELECT id FROM zoneproof.spanning_keys WHERE conid = ANY (constraints)));
