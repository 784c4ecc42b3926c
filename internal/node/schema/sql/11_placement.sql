-- Gives each table its guard and its replica identity, and measures rewritten rows.
--
-- ALTER TABLE evaluates a table's own expressions, so it must not run with
-- privilege (rule 18). Privileged functions only choose the next statement and
-- permit exactly that one. The client's role runs it.

-- A new table follows the guard that it got from its parent or through LIKE.
CREATE OR REPLACE FUNCTION zoneproof.register_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM zoneproof.placements p WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = p.relid);
    INSERT INTO zoneproof.placements (relid, key)
    SELECT r.relid, nullif(c.conkey[1], 0)
    FROM zoneproof.relations r
    LEFT JOIN pg_constraint c ON c.conrelid = r.relid AND c.conname = 'zoneproof_guard'
    WHERE r.relkind IN ('r', 'p') AND NOT r.trusted
        AND NOT EXISTS (SELECT FROM zoneproof.placements p WHERE p.relid = r.relid);
END $$;

-- No trigger sees the rows that ALTER TABLE computes. They are measured by adding this
-- constraint for a moment, whose scan, unlike a query, no policy or privilege narrows.
CREATE OR REPLACE FUNCTION zoneproof.size_check(relid oid) RETURNS text
STABLE SET quote_all_identifiers = off
RETURN (SELECT format('CHECK (zoneproof.require_fit(%I.*)) NO INHERIT', relname) FROM pg_class WHERE oid = relid);

CREATE OR REPLACE VIEW zoneproof.repairs (rank, statement) AS
SELECT 1, format('ALTER TABLE %s %s', name, concat_ws(', ',
    CASE WHEN guard IS NOT NULL THEN 'DROP CONSTRAINT zoneproof_guard' END,
    'ADD CONSTRAINT zoneproof_guard ' || wanted_guard,
    'ALTER ' || quote_ident(key_name) || ' SET NOT NULL'))
FROM zoneproof.tables
WHERE NOT settled AND guard IS DISTINCT FROM wanted_guard AND relid NOT IN (SELECT inhrelid FROM pg_inherits)
UNION ALL
SELECT 2, format('ALTER TABLE %s REPLICA IDENTITY FULL', name)
FROM zoneproof.tables WHERE NOT settled AND relreplident <> 'f'
UNION ALL
SELECT 3, format('ALTER TABLE %s DROP CONSTRAINT zoneproof_awaits_key', conrelid::regclass)
FROM pg_constraint
WHERE conname = 'zoneproof_awaits_key' AND conrelid <> 0 AND coninhcount = 0
    AND (conrelid NOT IN (SELECT relid FROM zoneproof.foreign_keys WHERE awaits_key)
        OR zoneproof.definition(conrelid, conname) <> 'CHECK (zoneproof.awaits_key())')
UNION ALL
SELECT 4, format('ALTER TABLE %s ADD CONSTRAINT zoneproof_awaits_key CHECK (zoneproof.awaits_key())', relid::regclass)
FROM zoneproof.foreign_keys WHERE awaits_key AND zoneproof.definition(relid, 'zoneproof_awaits_key') IS NULL
UNION ALL
SELECT 5, format('ALTER TABLE %s DROP CONSTRAINT zoneproof_fits', conrelid::regclass)
FROM pg_constraint WHERE conname = 'zoneproof_fits' AND conrelid <> 0 AND coninhcount = 0
UNION ALL
SELECT 6, format('ALTER TABLE %s ADD CONSTRAINT zoneproof_fits %s', relid::regclass, zoneproof.size_check(relid))
FROM zoneproof.rewritten JOIN zoneproof.row_bounds USING (relid) WHERE NOT measured;

-- Returns null once nothing is left to repair, and all invariants hold.
CREATE OR REPLACE FUNCTION zoneproof.next_repair() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    chosen text;
    previous text := (SELECT repair FROM zoneproof.ddl);
BEGIN
    PERFORM zoneproof.require_permit('');
    PERFORM zoneproof.register_tables();
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.key_violations;
    UPDATE zoneproof.rewritten SET measured = true
    WHERE zoneproof.definition(relid, 'zoneproof_fits') = zoneproof.size_check(relid);
    SELECT statement INTO chosen FROM zoneproof.repairs ORDER BY rank, statement LIMIT 1;
    UPDATE zoneproof.ddl SET repair = chosen;
    IF chosen IS NULL THEN
        PERFORM zoneproof.verify_tables();
        PERFORM zoneproof.guard_truncation();
        -- A trigger that was dropped or disabled is back before anything is written.
        SELECT statement INTO chosen FROM zoneproof.missing_index_triggers ORDER BY statement LIMIT 1;
        PERFORM zoneproof.refuse('the trigger of a global index cannot be put back', 'Drop the index with zoneproof.drop_global_index.')
        WHERE chosen = previous;
        UPDATE zoneproof.ddl SET repair = chosen WHERE chosen IS NOT NULL;
    END IF;
    RETURN chosen;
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
    PERFORM zoneproof.require_permit('');
    SELECT * INTO t FROM zoneproof.tables WHERE relid = target;
    IF NOT FOUND THEN
        RAISE wrong_object_type USING MESSAGE = format('%s is not a table that can be sharded', target);
    ELSIF NOT pg_has_role(session_user, t.relowner, 'MEMBER') THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of table %s', t.name);
    ELSIF target_column IS NOT NULL AND target_column NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = target AND attnum > 0) THEN
        RAISE undefined_column USING MESSAGE = format('column "%s" of %s does not exist', target_column, t.name);
    END IF;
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
    PERFORM zoneproof.define_constant('last_placement', version) FROM zoneproof.ddl;
    RETURN true;
END $$;

-- A row that this snapshot misses is still checked, when the guard is added.
CREATE OR REPLACE FUNCTION zoneproof.shard_table("table" regclass, "column" text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    filled boolean;
BEGIN
    IF "table" IS NULL OR "column" IS NULL THEN
        RAISE null_value_not_allowed USING MESSAGE = 'shard_table needs a table and a column';
    END IF;
    IF NOT zoneproof.assign_key("table", "column") THEN
        RETURN;
    END IF;
    EXECUTE format('LOCK %s', "table");
    EXECUTE format('SELECT EXISTS (SELECT FROM %s)', "table") INTO filled;
    IF filled THEN
        PERFORM zoneproof.refuse(format('%s is not empty', "table"),
            'Shard a new table, then copy the rows into it.');
    END IF;
    PERFORM zoneproof.repair_tables();
END $$;
