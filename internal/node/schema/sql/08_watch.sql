-- No router can read dynamic SQL. So while a statement may run some, PostgreSQL sends the node the tree
-- and the plan of each statement that it parses. The node sums those up, and has them judged before it goes on.

CREATE OR REPLACE FUNCTION zoneproof.watch_settings() RETURNS text[] IMMUTABLE
RETURN '{client_min_messages,log_min_messages,debug_print_rewritten,debug_print_plan,debug_pretty_print}'::text[];

-- The trees have the level LOG, which the server's own log then leaves out. A client may have asked for more than that.
CREATE OR REPLACE FUNCTION zoneproof.values_in_watch(former text[]) RETURNS text[] IMMUTABLE
RETURN ARRAY[CASE WHEN starts_with(former[1], 'debug') THEN former[1] ELSE 'log' END, 'fatal', 'on', 'on', 'off'];

-- Returns the former values.
CREATE OR REPLACE FUNCTION zoneproof.begin_watch(secret bytea) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    names constant text[] := zoneproof.watch_settings();
    former text[];
    wanted text[];
    ignored text;
BEGIN
    FOR i IN 1..cardinality(names) LOOP
        former[i] := zoneproof.own_current_setting(names[i], false);
    END LOOP;
    wanted := CASE WHEN zoneproof.require_node(secret) THEN zoneproof.values_in_watch(former) END;
    FOR i IN 1..cardinality(names) LOOP
        ignored := zoneproof.set_config(names[i], wanted[i], true);
    END LOOP;
    RETURN zoneproof.set_config('zoneproof.unwatched', array_to_string(former, ','), true);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.end_watch(secret bytea, former text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    names constant text[] := zoneproof.watch_settings();
    wanted constant text[] := zoneproof.values_in_watch(string_to_array(former, ','));
    ignored text;
BEGIN
    ignored := zoneproof.set_config('zoneproof.unwatched', '', true);
    FOR i IN REVERSE cardinality(names)..1 LOOP
        IF zoneproof.require_node(secret) AND zoneproof.own_current_setting(names[i], false) <> wanted[i] THEN
            PERFORM zoneproof.refuse(format('changing %s in a statement that runs dynamic SQL is not supported', names[i]),
                'Send SET as a statement of its own.');
        END IF;
        ignored := zoneproof.set_config(names[i], split_part(former, ',', i), true);
    END LOOP;
END $$;

-- The events are as in a hook. A row's lock counts as an update.
CREATE OR REPLACE FUNCTION zoneproof.dynamic_uses(findings jsonb) RETURNS TABLE (relid oid, events text) IMMUTABLE
BEGIN ATOMIC
    SELECT relation, concat(CASE WHEN privileges & 1 > 0 THEN 'i' END, CASE WHEN privileges & 4 > 0 THEN 'u' END,
        CASE WHEN privileges & 8 > 0 THEN 'd' END, 's')
    FROM jsonb_to_recordset(findings -> 'uses') AS used (relation oid, privileges integer);
END;

CREATE OR REPLACE FUNCTION zoneproof.dynamic_objects(findings jsonb) RETURNS SETOF oid IMMUTABLE
BEGIN ATOMIC
    SELECT object::oid FROM jsonb_array_elements_text(findings -> 'objects') AS object;
END;

-- What would tell of one shard, or of one server's sessions.
CREATE OR REPLACE FUNCTION zoneproof.facts_of_one_shard(findings jsonb, built_ins text[]) RETURNS SETOF name
LANGUAGE sql STABLE AS $$
    WITH named (name) AS (
        SELECT relname FROM zoneproof.dynamic_uses(findings) JOIN pg_class ON oid = relid WHERE oid < 16384 OR relname = 'pg_stat_statements'
        UNION ALL
        SELECT proname FROM pg_proc WHERE oid IN (SELECT zoneproof.dynamic_objects(findings)) AND (oid < 16384 OR probin IS NOT NULL)
    )
    SELECT name FROM named WHERE name ~ '^pg_(stat_activity|stat_statements.*|locks|blocking_pids|(cancel|terminate)_backend)$'
        OR zoneproof.shard_count() > 1 AND (name ~ '^pg_(stat(s|io)?(_.*)?|statistic(_ext_data)?)$' OR name = ANY (built_ins))
        OR zoneproof.shard_count() > 1 AND name IN ('pg_get_sequence_data', 'pg_sequence_last_value') AND 'pg_sequences' NOT IN (TABLE named)
    UNION ALL
    SELECT attname FROM jsonb_to_recordset(findings -> 'columns') AS read (relation oid, number integer)
    JOIN pg_attribute ON attrelid = relation AND number IN (attnum, 0)
    WHERE zoneproof.shard_count() > 1 AND attname IN ('reltuples', 'relpages', 'relallvisible', 'relallfrozen', 'last_value')
    UNION ALL
    SELECT relname FROM zoneproof.dynamic_uses(findings) JOIN pg_class ON oid = relid
    WHERE relkind = 'S' AND zoneproof.shard_count() > 1 AND (zoneproof.this_shard() <> 0 OR relid IN (SELECT relid FROM zoneproof.interleaved))
$$;

-- The users' code that dynamic SQL may run, named or not. A backend shows no statement of a function that it has planned already.
CREATE OR REPLACE FUNCTION zoneproof.code_reached(findings jsonb) RETURNS SETOF text
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE objects (oid) AS (SELECT zoneproof.dynamic_objects(findings)),
    hooks AS MATERIALIZED (
        SELECT key::oid AS relid, document ->> 'on' AS events, document
        FROM jsonb_each(zoneproof.hooks_of(ARRAY(SELECT relid FROM zoneproof.dynamic_uses(findings) WHERE relid >= 16384))), jsonb_array_elements(nullif(value, 'null')) AS document),
    fired (relid, events) AS (
        SELECT relid, events FROM zoneproof.dynamic_uses(findings)
        UNION
        SELECT target.relid, CASE WHEN (document -> 'after')::boolean THEN h.events ELSE fired.events END
        FROM fired JOIN hooks h ON h.relid = fired.relid AND h.events ~ format('[%s]', fired.events)
        JOIN zoneproof.relations target ON target.nspname = document #>> '{relation,schema}' AND target.relname = document #>> '{relation,name}'
    )
    SELECT format('the function %I', proname) FROM objects JOIN zoneproof.functions f USING (oid)
    WHERE NOT compiled OR aggregate AND zoneproof.calls(ARRAY(SELECT refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = f.oid)) IS NOT NULL
    UNION ALL
    SELECT format('the operator %s', oprname) FROM objects JOIN pg_operator USING (oid) WHERE zoneproof.operator_calls(oid) IS NOT NULL
    UNION ALL
    SELECT format('the code of the type %s', oid::regtype) FROM objects, zoneproof.type_code(oid) WHERE sql IS NOT NULL
    UNION ALL
    SELECT format('the code of %s', fired.relid::regclass) FROM fired JOIN hooks h ON h.relid = fired.relid AND h.events ~ format('[%s]', fired.events)
    WHERE document ? 'trigger' OR (findings -> 'foreign_time')::boolean AND document ->> 'sql' ~ '^SELECT (zoneproof[.]checks_|CURRENT_TIMESTAMP)'
        OR EXISTS (SELECT FROM zoneproof.functions WHERE NOT compiled AND strpos(document ->> 'sql', quote_ident(proname) || '(') > 0)
$$;

CREATE OR REPLACE FUNCTION zoneproof.reads_own_time(findings jsonb) RETURNS boolean
LANGUAGE sql STABLE AS $$
    SELECT (findings -> 'clock')::boolean
        OR EXISTS (SELECT FROM jsonb_array_elements_text(findings -> 'made') AS made WHERE zoneproof.time_form(made::oid) IS NOT NULL)
        OR EXISTS (SELECT FROM pg_proc WHERE oid IN (SELECT zoneproof.dynamic_objects(findings))
            AND (proname ~ '(populate|^jsonb?_to)_record(set)?$' OR proargtypes[0] = 'cstring'::regtype))
        OR EXISTS (SELECT FROM zoneproof.dynamic_objects(findings) AS called WHERE zoneproof.tree_reads_clock(format(':funcid %s ', called)))
$$;

-- Beside a key, dynamic SQL may use the rows that its shard has whole. It may insert any, since the guard checks those.
CREATE OR REPLACE FUNCTION zoneproof.breaches_of_declaration(findings jsonb) RETURNS SETOF text
LANGUAGE sql STABLE AS $$
    SELECT 'change a setting' FROM jsonb_array_elements(findings -> 'settings')
    UNION ALL
    SELECT 'run a command that is no query' FROM jsonb_array_elements(findings -> 'commands')
    UNION ALL
    SELECT format('use rows of %s without a key of this shard', relid::regclass)
    FROM jsonb_to_recordset(findings -> 'scans') AS scan (relation oid, confined text) JOIN zoneproof.placements ON relid = relation
    WHERE zoneproof.shard_count() > 1 AND strpos(confined || ' ', ' ' || key || ' ') = 0
    UNION ALL
    SELECT format(CASE WHEN copied THEN 'write or lock the reference table %s' ELSE 'use %s, which lives on shard 0,' END, relid::regclass)
    FROM zoneproof.dynamic_uses(findings) JOIN zoneproof.placements USING (relid)
    WHERE zoneproof.shard_count() > 1 AND key IS NULL AND CASE WHEN copied THEN events <> 's' ELSE zoneproof.this_shard() <> 0 END
    UNION ALL
    -- Clients get shard 0's system catalogs. And a handler could swallow a sequence's own refusal.
    SELECT format('use %s, which lives on shard 0,', oid::regclass) FROM pg_class
    WHERE zoneproof.this_shard() <> 0 AND (oid IN (SELECT relid FROM zoneproof.dynamic_uses(findings)) AND (oid < 16384 OR relkind = 'm')
        OR oid IN (SELECT zoneproof.dynamic_objects(findings) EXCEPT SELECT relid FROM zoneproof.interleaved) AND relkind = 'S')
    UNION ALL
    SELECT 'use an OID as a number off shard 0' WHERE (findings -> 'numbers')::boolean AND zoneproof.this_shard() <> 0
    UNION ALL
    SELECT 'read the time on a transaction''s second shard' WHERE (findings -> 'foreign_time')::boolean AND zoneproof.reads_own_time(findings)
    UNION ALL
    SELECT format('call %I', proname) FROM pg_proc WHERE oid IN (SELECT zoneproof.dynamic_objects(findings))
        AND (oid < 16384 AND provolatile = 'v' AND oid NOT IN (SELECT oid FROM zoneproof.wrapped)
            AND proname !~ '^(nextval|random.*|gen_random_uuid|uuidv.|clock_timestamp|timeofday|array_s.*|pg_sleep.*|pg_notify)$'
            OR proname IN ('set_limit', 'isn_weak') OR pronamespace = 'zoneproof'::regnamespace AND provolatile = 'v' AND proname <> 'notify')
    UNION ALL
    SELECT 'run ' || code FROM zoneproof.code_reached(findings) AS code
$$;

CREATE OR REPLACE FUNCTION zoneproof.judge_dynamic(routed bigint, secret bytea, document text, built_ins text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error SET jit = off AS $$
DECLARE
    findings constant jsonb := document;
BEGIN
    PERFORM zoneproof.require_node(secret), zoneproof.require_catalog(routed);
    IF (findings -> 'garbled')::boolean THEN
        PERFORM zoneproof.refuse('a long name or literal with many special characters is not supported in this dynamic SQL', 'Shorten it.');
    END IF;
    IF findings -> 'commands' ?| '{NOTIFYSTMT,LISTENSTMT,UNLISTENSTMT}' THEN
        PERFORM zoneproof.refuse('LISTEN, UNLISTEN and NOTIFY in a function or a DO block are not supported', 'Call pg_notify. Send the others as statements of their own.');
    END IF;
    IF findings -> 'commands' ?| '{ALTERROLESTMT,ALTERROLESETSTMT,ALTERDATABASESETSTMT}' THEN -- a RESET would find nothing, and leave no trace
        PERFORM zoneproof.refuse('ALTER ROLE and ALTER DATABASE SET in a function or a DO block are not supported', 'Send each as a statement of its own.');
    END IF;
    IF findings -> 'commands' ? 'REASSIGNOWNEDSTMT' THEN -- inside DDL, the new fingerprint would cover it
        PERFORM zoneproof.refuse('REASSIGN OWNED in a function or a DO block is not supported', 'Send it as a statement of its own.');
    END IF;
    PERFORM zoneproof.refuse('pg_db_role_setting in dynamic SQL is not supported', 'Read it in a statement of its own.') FROM zoneproof.dynamic_uses(findings)
    HAVING bool_or(relid = 'pg_db_role_setting'::regclass) AND NOT bool_or(relid = 'zoneproof.stored_settings'::regclass) AND EXISTS (TABLE zoneproof.stored_settings);
    PERFORM zoneproof.refuse('a trigger of the extension tcn, which no listener would hear, is not supported', 'Replace it with one of PL/pgSQL that calls pg_notify.')
    FROM zoneproof.dynamic_uses(findings) JOIN pg_trigger ON tgrelid = relid JOIN pg_proc p ON p.oid = tgfoid
    WHERE events <> 's' AND tgenabled <> 'D' AND probin = '$libdir/tcn';
    IF (findings -> 'keyed')::boolean THEN
        PERFORM zoneproof.refuse(format('under zoneproof.keeps_to_shard, dynamic SQL that would %s is not supported', breach),
            'In each of its queries, compare the key with one value. Do the rest in static SQL, and pass the results with USING.')
        FROM zoneproof.breaches_of_declaration(findings) AS breach;
    ELSIF zoneproof.shard_count() > 1 THEN -- its locks would show that too, but not once it has failed
        PERFORM zoneproof.refuse(format('a statement that names no key ran dynamic SQL that used sharded table %s', relid::regclass),
            'It would see one shard''s rows. Use static SQL, or EXECUTE of a literal with USING.')
        FROM zoneproof.dynamic_uses(findings) JOIN zoneproof.placements USING (relid) WHERE key IS NOT NULL;
    END IF;
    IF findings @> '{"keyed": false, "foreign_time": true}' THEN -- no tree shows what a command or inlined code reads
        PERFORM zoneproof.refuse('dynamic SQL that may read its own shard''s time is not supported on this transaction''s second shard',
            'Run it first. Or else pass the time to its function as an argument, and let it run only queries, and none of your functions or triggers.')
        WHERE zoneproof.reads_own_time(findings) OR findings -> 'commands' <> '[]' OR EXISTS (SELECT FROM zoneproof.code_reached(findings));
    END IF;
    PERFORM zoneproof.refuse(format('%s in dynamic SQL is not supported', fact), 'It would describe one shard alone. Use it in a statement of its own.')
    FROM zoneproof.facts_of_one_shard(findings, string_to_array(built_ins, ',')) AS fact;
    PERFORM zoneproof.refuse(format('%s in a statement that runs dynamic SQL is not supported', reading), 'Use current_setting or pg_settings.') FROM (
        SELECT 'SHOW ' || name FROM jsonb_array_elements_text(findings -> 'shown') AS name WHERE name = ANY (zoneproof.watch_settings() || '{all}')
        UNION ALL
        SELECT 'pg_show_all_settings' WHERE 'pg_show_all_settings'::regproc IN (SELECT zoneproof.dynamic_objects(findings))
            AND 'pg_settings'::regclass NOT IN (SELECT relid FROM zoneproof.dynamic_uses(findings))) AS unwrapped (reading);
    -- A backend would go back to the server's default, and not to what the connection gave at start-up.
    PERFORM zoneproof.refuse(CASE WHEN reset THEN 'resetting a setting in dynamic SQL is not supported'
        ELSE format('changing %s in a statement that runs dynamic SQL is not supported', coalesce(nullif(name, ''), 'a setting with a computed name')) END,
        'Send SET or RESET as a statement of its own, or give set_config a literal name and a null value.')
    FROM jsonb_to_recordset(findings -> 'settings') AS changed (name text, reset boolean)
    WHERE reset OR name = '' OR starts_with(name, 'zoneproof.') OR name = ANY (zoneproof.watch_settings());
    PERFORM zoneproof.refuse(format('%s is not supported in a statement that runs dynamic SQL', oid::regproc),
        'It changes a setting by which the shard sees that SQL, such as client_min_messages. Send SET as a statement of its own.')
    FROM pg_proc WHERE oid IN (
        SELECT zoneproof.dynamic_objects(findings)
        UNION ALL SELECT tgfoid FROM zoneproof.dynamic_uses(findings) JOIN pg_trigger ON tgrelid = relid AND events <> 's'
    ) AND CASE WHEN pronamespace = 'zoneproof'::regnamespace THEN proname = 'set_config'
        ELSE EXISTS (SELECT FROM unnest(proconfig) AS clause WHERE lower(split_part(clause, '=', 1)) = ANY (zoneproof.watch_settings())) END;
END $$;
