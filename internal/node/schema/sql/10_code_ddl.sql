-- Code that runs on shard 0 under the watch may have DDL (rule 22). Each piece gets its own begin_ddl and end_ddl, so the rows that
-- code writes next meet finished tables. It is recorded, and a router has the other shards repeat it (journal/decisions/ddl-in-code.md).

-- Those that give a statement's text its meaning, or bound its waits.
CREATE OR REPLACE FUNCTION zoneproof.defining_settings() RETURNS jsonb STABLE
RETURN (SELECT jsonb_object_agg(name, zoneproof.own_current_setting(name, false)) FROM unnest('{
    role, search_path, standard_conforming_strings, backslash_quote, array_nulls, transform_null_equals, check_function_bodies, row_security,
    TimeZone, DateStyle, IntervalStyle, timezone_abbreviations, lc_monetary, lc_numeric, lc_time, xmloption, xmlbinary, extra_float_digits, bytea_output,
    default_table_access_method, default_tablespace, default_toast_compression, default_text_search_config, lock_timeout}'::text[]) AS name);

-- The stack above the piece that is running, or null.
CREATE OR REPLACE FUNCTION zoneproof.code_callers() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT zoneproof.is_watched_at_home() THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT callers FROM zoneproof.code_ddl WHERE sharded IS NULL);
END $$;

-- The relations whose DDL needs a router's help while it runs.
CREATE OR REPLACE VIEW zoneproof.entangled (relid) AS
SELECT relid FROM zoneproof.placements WHERE copied
UNION ALL SELECT unnest(relid || leaves) FROM zoneproof.global_indexes WHERE relid IS NOT NULL
UNION ALL SELECT relid FROM zoneproof.uniques
UNION ALL SELECT unnest(ARRAY[conrelid, confrelid]) FROM zoneproof.spanning_keys JOIN pg_constraint ON oid = conid;

CREATE OR REPLACE FUNCTION zoneproof.bytes_of_settings() RETURNS bigint
RETURN (SELECT used_bytes FROM pg_get_backend_memory_contexts() WHERE name = 'GUCMemoryContext');

-- If this passes a command over, before_ddl finds no permit for it.
CREATE OR REPLACE FUNCTION zoneproof.begin_code_ddl(tag text, stack text, given jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    author constant text := substr(stack, nullif(strpos(stack, E'"\nPL/pgSQL function '), 0) + 20, 12);
    bytes bigint;
BEGIN
    IF NOT starts_with(stack, 'SQL statement "') OR author ~ '^"?zoneproof"?[.]' IS NOT false OR zoneproof.refreshes_view(tag, stack)
        OR (SELECT permitted FROM zoneproof.ddl)
    THEN
        RETURN;
    ELSIF tag IN ('CREATE TABLE AS', 'SELECT INTO') THEN
        PERFORM zoneproof.refuse(format('%s in a function or a DO block is not supported', tag), 'Use CREATE TABLE, then INSERT.');
    END IF;
    bytes := zoneproof.bytes_of_settings();
    PERFORM zoneproof.refuse_sharded_use();
    PERFORM zoneproof.begin_own_ddl();
    SET CONSTRAINTS zoneproof.require_repeated DEFERRED;
    INSERT INTO zoneproof.code_ddl VALUES ((SELECT coalesce(max(number), 0) + 1 FROM zoneproof.code_ddl), stack, given, NULL,
        ARRAY(SELECT relid FROM zoneproof.placements WHERE key IS NOT NULL), ARRAY(TABLE zoneproof.entangled UNION ALL SELECT relid FROM zoneproof.interleaved), bytes);
END $$;

-- Whether an expression may read a custom setting or a reference table, which code can change before the other shards repeat its DDL.
CREATE OR REPLACE FUNCTION zoneproof.may_read_state(tree pg_node_tree) RETURNS boolean STABLE
RETURN EXISTS (SELECT FROM pg_proc WHERE oid = ANY (zoneproof.calls_in(tree))
    AND (proname = 'current_setting' OR zoneproof.calls(ARRAY[oid]) IS NOT NULL AND pronamespace <> 'zoneproof'::regnamespace));

-- An index's functions are declared to read no state. This says whether their text, or that of any which they name, belies that.
CREATE OR REPLACE FUNCTION zoneproof.names_state(called oid[]) RETURNS boolean STABLE
RETURN EXISTS (
    WITH RECURSIVE reached (source) AS (
        SELECT lower(pg_get_functiondef(oid)) FROM zoneproof.functions WHERE oid = ANY (called) AND NOT compiled
        UNION SELECT lower(pg_get_functiondef(oid)) FROM reached JOIN zoneproof.functions ON NOT compiled AND strpos(source, lower(proname)) > 0)
    SELECT FROM reached WHERE source ~ 'current_setting|\mshow\M'
        OR EXISTS (SELECT FROM zoneproof.placements JOIN pg_class ON oid = relid WHERE copied AND strpos(source, lower(relname)) > 0));

-- Whether DDL has since checked or filled a table's rows with such an expression. If all rows get one value, a router compares the shards'.
CREATE OR REPLACE FUNCTION zoneproof.computed_from_state(relation oid, start bigint) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    filled constant boolean := zoneproof.rewritten_since(relation, start);
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_depend d, LATERAL (
            SELECT conbin FROM pg_constraint WHERE (tableoid, oid) = (classid, objid) AND convalidated
            UNION ALL SELECT adbin FROM pg_attrdef WHERE (tableoid, oid) = (classid, objid) AND filled) AS added (tree)
        WHERE refclassid = 'pg_class'::regclass AND refobjid = relation AND zoneproof.written_since(d.xmin, d.cmin, start) AND zoneproof.may_read_state(tree)
        UNION ALL
        SELECT FROM pg_index i JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = relation AND zoneproof.written_since(c.xmin, c.cmin, start)
            AND zoneproof.names_state(zoneproof.calls_in(indexprs) || zoneproof.calls_in(indpred))
        UNION ALL
        SELECT FROM pg_attribute a, zoneproof.members_of(atttypid), LATERAL (
            SELECT conbin FROM pg_constraint WHERE contypid = member
            UNION ALL SELECT typdefaultbin FROM pg_type WHERE oid = member) AS of_domain (tree)
        WHERE filled AND attrelid = relation AND zoneproof.written_since(a.xmin, a.cmin, start) AND zoneproof.may_read_state(tree));
END $$;

CREATE OR REPLACE FUNCTION zoneproof.end_code_ddl(tag text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    piece constant zoneproof.code_ddl := (SELECT running FROM zoneproof.code_ddl AS running WHERE sharded IS NULL);
    changed constant oid[] := ARRAY(SELECT relation FROM zoneproof.own_locks WHERE mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
        INTERSECT SELECT zoneproof.touched_in('pg_class'));
BEGIN
    PERFORM zoneproof.refuse('in a function, or beside rows in a DO block, this DDL is not supported',
        'Send it as a statement of its own. It involves a reference table, a global index, a constraint that spans shards, or a sharded table''s sequence.')
    WHERE zoneproof.shard_count() > 1 AND changed && (piece.entangled_before || ARRAY(TABLE zoneproof.entangled));
    PERFORM zoneproof.refuse('in a function, or beside rows in a DO block, DDL that runs your function or current_setting on a sharded table''s rows is not supported',
        'The other shards would run it later, when settings and reference tables may have changed. Send it as a statement of its own.')
    FROM zoneproof.code_ddl, unnest(sharded_before) AS relation WHERE number = piece.number AND zoneproof.shard_count() > 1
        AND CASE WHEN relation = ANY (changed) THEN zoneproof.computed_from_state(relation, cmin::text::bigint) END;
    PERFORM zoneproof.refuse_sharded_use() WHERE tag = 'CREATE MATERIALIZED VIEW'; -- which runs a query that the watch doesn't show
    UPDATE zoneproof.code_ddl SET sharded = changed && (sharded_before || ARRAY(SELECT relid FROM zoneproof.placements WHERE key IS NOT NULL)),
        sharded_before = NULL, entangled_before = NULL, bytes_before = NULL
    WHERE number = piece.number;
    PERFORM zoneproof.end_own_ddl();
    PERFORM zoneproof.excuse_ddl(), set_config('zoneproof.ran_ddl', 'on', true);
    -- The settings that DDL leaves are no client's: see weigh_settings.
    PERFORM set_config('zoneproof.settings_bytes',
        (nullif(current_setting('zoneproof.settings_bytes', true), '')::bigint + zoneproof.bytes_of_settings() - piece.bytes_before)::text, true);
END $$;

-- This must keep the caller's search_path, to record it.
CREATE OR REPLACE FUNCTION zoneproof.before_code() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    callers pg_catalog.text := zoneproof.ddl_callers();
BEGIN
    IF zoneproof.is_watched_at_home() THEN
        PERFORM zoneproof.begin_code_ddl(tg_tag, callers, zoneproof.defining_settings());
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.after_code() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    callers text := zoneproof.ddl_callers();
BEGIN
    IF callers <> '' AND callers = zoneproof.code_callers() THEN
        PERFORM zoneproof.end_code_ddl(tg_tag);
    END IF;
END $$;

-- A node permits this very text only when a router sends it as DDL.
CREATE OR REPLACE FUNCTION zoneproof.take_code_ddl() RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    pieces json;
BEGIN
    PERFORM zoneproof.require_permit(CASE zoneproof.own_current_query() WHEN 'SELECT zoneproof.take_code_ddl(), zoneproof.defining_settings()' THEN '' END);
    WITH taken AS (DELETE FROM zoneproof.code_ddl WHERE sharded IS NOT NULL RETURNING *, xmin <> pg_current_xact_id()::xid AS nested)
    SELECT coalesce(json_agg(json_build_object('callers', callers, 'settings', settings, 'sharded', sharded, 'nested', nested) ORDER BY number), '[]') INTO pieces FROM taken;
    IF octet_length(pieces::text) > 32 * 1024 * 1024 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'the DDL that one statement''s code has run takes over 32 MiB, with its call stacks', HINT = 'Split the statement.';
    END IF;
    UPDATE zoneproof.ddl SET named = true; -- each piece has touched its own objects
    PERFORM set_config('zoneproof.ran_ddl', '', true);
    RETURN pieces;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.require_repeated() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
BEGIN
    PERFORM zoneproof.refuse('DDL must reach every shard', 'Finish any upgrade, and let no SET CONSTRAINTS ALL follow DDL in one function or block.')
    FROM zoneproof.code_ddl WHERE number = NEW.number;
    RETURN NULL;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.bytes_of_settings, zoneproof.begin_code_ddl, zoneproof.end_code_ddl, zoneproof.before_code, zoneproof.after_code,
    zoneproof.require_repeated FROM PUBLIC;
