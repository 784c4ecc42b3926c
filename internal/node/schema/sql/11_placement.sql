-- Gives each table its guard and its replica identity, and measures rewritten rows.
--
-- ALTER TABLE evaluates a table's own expressions, so it must not run with
-- privilege (rule 18). Privileged functions only choose the next statement and
-- permit exactly that one. The table's owner runs it.

-- A new table follows the guard that it got from its parent or through LIKE.
CREATE OR REPLACE FUNCTION zoneproof.register_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    r record;
BEGIN
    FOR r IN
        SELECT objid, (SELECT relkind FROM pg_class WHERE oid = objid), (SELECT true FROM zoneproof.placements WHERE relid = objid) AS placed
        FROM zoneproof.touched WHERE classid = 'pg_class'::regclass AND NOT verified
    LOOP
        IF r.relkind IS NULL THEN
            DELETE FROM zoneproof.placements WHERE relid = r.objid;
        ELSIF r.relkind IN ('r', 'p') AND r.placed IS NULL THEN
            INSERT INTO zoneproof.placements (relid, key)
            SELECT relid, (SELECT nullif(conkey[1], 0) FROM pg_constraint WHERE conrelid = relid AND conname = 'zoneproof_guard')
            FROM zoneproof.relations WHERE relid = r.objid AND NOT trusted;
        END IF;
    END LOOP;
END $$;

-- No trigger sees the rows that ALTER TABLE computes. They are measured by adding this
-- constraint for a moment, whose scan, unlike a query, no policy or privilege narrows.
CREATE OR REPLACE FUNCTION zoneproof.size_check(relid oid) RETURNS text
STABLE SET quote_all_identifiers = off
RETURN (SELECT format('CHECK (zoneproof.require_fit(%I.*)) NO INHERIT', relname) FROM pg_class WHERE oid = relid);

-- The next statement that a table needs, or null.
CREATE OR REPLACE FUNCTION zoneproof.repair_of(t zoneproof.tables) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    altering constant text := format('ALTER TABLE %s ', t.name);
    own name[];
    awaits boolean;
BEGIN
    IF t.relid IS NULL THEN
        RETURN NULL;
    ELSIF NOT t.settled THEN
        PERFORM zoneproof.verify_key(t) WHERE t.key IS NOT NULL;
        IF t.guard IS DISTINCT FROM t.wanted_guard AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = t.relid) THEN
            RETURN altering || concat_ws(', ', CASE WHEN t.guard IS NOT NULL THEN 'DROP CONSTRAINT zoneproof_guard' END,
                'ADD CONSTRAINT zoneproof_guard ' || t.wanted_guard, 'ALTER ' || quote_ident(t.key_name) || ' SET NOT NULL');
        ELSIF t.relreplident <> 'f' THEN
            RETURN altering || 'REPLICA IDENTITY FULL';
        END IF;
    END IF;
    SELECT array_agg(conname) FILTER (WHERE coninhcount = 0), coalesce(bool_or(contype = 'f'), false) INTO own, awaits FROM pg_constraint WHERE conrelid = t.relid;
    IF awaits THEN
        awaits := EXISTS (SELECT FROM zoneproof.foreign_keys WHERE relid = t.relid AND awaits_key);
    END IF;
    IF 'zoneproof_awaits_key' = ANY (own) AND (NOT awaits OR zoneproof.definition(t.relid, 'zoneproof_awaits_key') <> 'CHECK (zoneproof.awaits_key())') THEN
        RETURN altering || 'DROP CONSTRAINT zoneproof_awaits_key';
    ELSIF awaits AND zoneproof.definition(t.relid, 'zoneproof_awaits_key') IS NULL THEN
        RETURN altering || 'ADD CONSTRAINT zoneproof_awaits_key CHECK (zoneproof.awaits_key())';
    ELSIF 'zoneproof_fits' = ANY (own) THEN
        UPDATE zoneproof.rewritten SET measured = true WHERE relid = t.relid AND zoneproof.definition(relid, 'zoneproof_fits') = zoneproof.size_check(relid);
        RETURN altering || 'DROP CONSTRAINT zoneproof_fits';
    ELSIF (SELECT NOT measured AND zoneproof.bound_by_text(relid) IS NOT NULL FROM zoneproof.rewritten WHERE relid = t.relid) THEN
        RETURN altering || 'ADD CONSTRAINT zoneproof_fits ' || zoneproof.size_check(t.relid);
    END IF;
    RETURN NULL;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.repair_of FROM PUBLIC;

-- Returns a statement for the client's role to run, or an empty one if another role has run it.
-- Returns null once nothing is left to repair, and all invariants hold.
CREATE OR REPLACE FUNCTION zoneproof.next_repair() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET event_triggers = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    chosen text;
    previous text := (SELECT repair FROM zoneproof.ddl);
    id oid;
BEGIN
    PERFORM zoneproof.require_permit(''), zoneproof.refuse_code(but_blocks => true);
    PERFORM zoneproof.register_tables() WHERE previous IS NULL;
    FOR id IN SELECT objid FROM zoneproof.touched WHERE classid = 'pg_class'::regclass AND NOT repaired ORDER BY objid LOOP
        chosen := zoneproof.repair_of(zoneproof.table_of(id));
        EXIT WHEN chosen IS NOT NULL;
        UPDATE zoneproof.touched SET repaired = true WHERE classid = 'pg_class'::regclass AND objid = id;
    END LOOP;
    UPDATE zoneproof.ddl SET repair = chosen, named = true;
    IF chosen IS NULL THEN
        PERFORM zoneproof.verify_tables();
    END IF;
    IF chosen IS NULL AND zoneproof.has_touched_index() THEN
        -- A trigger that was dropped or disabled is back before anything is written.
        SELECT relid, statement INTO id, chosen FROM zoneproof.missing_index_triggers ORDER BY statement LIMIT 1;
        PERFORM zoneproof.refuse('the trigger of a global index cannot be put back', 'Drop the index with zoneproof.drop_global_index.')
        WHERE chosen = previous;
        UPDATE zoneproof.ddl SET repair = chosen WHERE chosen IS NOT NULL;
    END IF;
    IF chosen IS NULL OR pg_get_userbyid(zoneproof.owner_of(id)) = zoneproof.client_role() THEN
        RETURN chosen;
    END IF;
    PERFORM zoneproof.act_as(zoneproof.owner_of_family(id), chosen);
    RETURN '';
END $$;

CREATE OR REPLACE FUNCTION zoneproof.repair_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    repair text;
BEGIN
    LOOP
        repair := zoneproof.next_repair();
        EXIT WHEN repair IS NULL;
        EXECUTE repair;
    END LOOP;
END $$;

-- The table that a statement of DDL names, if the session's role owns it and it has the column, if any.
CREATE OR REPLACE FUNCTION zoneproof.table_to_place(target regclass, target_column text) RETURNS zoneproof.tables
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t zoneproof.tables;
BEGIN
    PERFORM zoneproof.require_permit(''), zoneproof.refuse_code(but_blocks => true);
    SELECT * INTO t FROM zoneproof.tables WHERE relid = target;
    IF NOT FOUND THEN
        RAISE wrong_object_type USING MESSAGE = format('%s is not a table that can be sharded', target);
    ELSIF NOT pg_has_role(zoneproof.client_role(), t.relowner, 'USAGE') THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of table %s', t.name);
    ELSIF target_column IS NOT NULL AND target_column NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = target AND attnum > 0) THEN
        RAISE undefined_column USING MESSAGE = format('column "%s" of %s does not exist', target_column, t.name);
    END IF;
    PERFORM zoneproof.touch('pg_class', target);
    RETURN t;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.table_to_place FROM PUBLIC;

-- Records a table's key, and that of its partitions and children. Returns false
-- if it has that key already.
CREATE OR REPLACE FUNCTION zoneproof.assign_key(target regclass, key_column text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t zoneproof.tables := zoneproof.table_to_place(target, key_column);
BEGIN
    IF t.key_name = key_column THEN
        RETURN false;
    ELSIF t.key IS NOT NULL THEN
        PERFORM zoneproof.refuse(format('%s is already sharded by %I', t.name, t.key_name),
            'To place rows differently, copy them into a new table.');
    ELSIF t.copied THEN
        PERFORM zoneproof.refuse(format('%s is a reference table', t.name), 'To place rows differently, copy them into a new table.');
    ELSIF EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) THEN
        PERFORM zoneproof.refuse(format('%s is placed as its parent is', t.name), 'Shard the parent.');
    END IF;
    WITH RECURSIVE family (relid) AS (
        SELECT target::oid UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = relid
    )
    UPDATE zoneproof.placements p SET key = a.attnum, columns = NULL
    FROM family JOIN pg_attribute a ON a.attrelid = family.relid AND a.attname = key_column
    WHERE p.relid = family.relid;
    PERFORM zoneproof.touch('pg_class', target), zoneproof.define_constant('last_placement', version) FROM zoneproof.ddl;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.has_rows(target regclass) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.table_to_place(target, NULL);
    RETURN EXISTS (SELECT FROM unnest(zoneproof.leaves_of(target)) AS leaf
        WHERE CASE WHEN pg_relation_size(leaf) > 0 THEN EXISTS (SELECT FROM zoneproof.inspect(leaf, format('SELECT NULL::text FROM ONLY %s LIMIT 1', leaf::regclass))) END);
END $$;

-- A router has moved any rows before it calls this. A row that this snapshot misses is still checked, when the guard is added.
CREATE OR REPLACE FUNCTION zoneproof.shard_table("table" regclass, "column" text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF "table" IS NULL OR "column" IS NULL THEN
        RAISE null_value_not_allowed USING MESSAGE = 'shard_table needs a table and a column';
    END IF;
    IF NOT zoneproof.assign_key("table", "column") THEN
        RETURN;
    END IF;
    EXECUTE format('LOCK %s', "table");
    IF zoneproof.has_rows("table") AND NOT zoneproof.repeats_lost_ddl() THEN
        PERFORM zoneproof.refuse(format('%s is not empty', "table"),
            'Only a router can move its rows.');
    END IF;
    PERFORM zoneproof.repair_tables();
END $$;
