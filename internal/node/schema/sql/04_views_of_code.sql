-- The users' code, for routers to read. They refuse a statement whose code could
-- need rows of another shard.

-- Whether an object calls a user's function or operator, or casts to a user's type.
CREATE OR REPLACE FUNCTION zoneproof.calls_user_code(class regclass, id oid) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = id AND refobjid::bigint >= 16384 AND CASE refclassid
        WHEN 'pg_proc'::regclass THEN (SELECT pronamespace <> 'zoneproof'::regnamespace FROM pg_proc WHERE oid = refobjid)
        ELSE refclassid IN ('pg_operator'::regclass, 'pg_type'::regclass) END);
END $$;

-- Whether a deparsed expression may ask when the transaction or the statement began.
CREATE OR REPLACE FUNCTION zoneproof.reads_clock(sql text) RETURNS boolean
STABLE RETURN sql ~ '(now|(transaction|statement)_timestamp)"?[(][)]|CURRENT_(DATE|TIME)|LOCALTIME'
    OR sql ~ '''::(text|character varying|bpchar|name)[)]::' AND zoneproof.has_time_word(sql);

-- The same for a stored expression, which this doesn't deparse. The functions are now,
-- transaction_timestamp, statement_timestamp and age.
CREATE OR REPLACE FUNCTION zoneproof.tree_reads_clock(tree text) RETURNS boolean
STABLE RETURN tree ~ '[{]SQLVALUEFUNCTION :op [0-8] |:funcid (1299|2647|2648|1386|2059) '
    OR strpos(tree, '{COERCEVIAIO :arg {CONST') > 0 AND zoneproof.casts_time_word(tree);

-- Nothing calls these. Routers find one in the place of a constraint that reads its shard's own time, the transaction's or the statement's.
CREATE OR REPLACE FUNCTION zoneproof.checks_clock() RETURNS boolean IMMUTABLE RETURN true;
CREATE OR REPLACE FUNCTION zoneproof.checks_shared_clock() RETURNS boolean IMMUTABLE RETURN true;
CREATE OR REPLACE FUNCTION zoneproof.checks_statement_clock() RETURNS boolean IMMUTABLE RETURN true;

-- They can share the date, which is all that CURRENT_DATE and age read, and what rewrite_checks wraps. A constant that
-- is cast to a time needs the shard whose time is the transaction's, if it has a word such as now.
CREATE OR REPLACE VIEW zoneproof.timed_checks (relid, type, marker, oid) AS
SELECT conrelid, contypid, marker::regproc::oid, oid FROM pg_constraint, LATERAL (VALUES
    ('zoneproof.checks_clock', zoneproof.casts_time_word(conbin)),
    ('zoneproof.checks_shared_clock', conbin::text COLLATE "C" ~ '[{]SQLVALUEFUNCTION :op [0-8] |:funcid (1299|2647|1386|2059) '),
    ('zoneproof.checks_statement_clock', strpos(conbin, ':funcid 2648 ') > 0)) AS kinds (marker, reads)
WHERE oid >= 16384 AND zoneproof.tree_reads_clock(conbin) AND reads;

-- The calls in a stored expression that may give another value each time: those of volatile functions, and of any user's.
CREATE OR REPLACE FUNCTION zoneproof.varying_calls(tree text) RETURNS name[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN array_remove(ARRAY(
        SELECT (SELECT CASE WHEN oid >= 16384 THEN '' WHEN provolatile = 'v' THEN proname END FROM pg_proc WHERE oid = called[1]::oid)
        FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') AS called), NULL);
END $$;

-- Those of a table's defaults that a router may have to write out.
CREATE OR REPLACE FUNCTION zoneproof.deparse_defaults(placed zoneproof.placements) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    c record;
    sql text;
BEGIN
    FOR c IN
        SELECT attname, attnum, attidentity, atthasdef, CASE WHEN atthasdef THEN (SELECT adbin FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
            ELSE (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid) END AS tree
        FROM pg_attribute WHERE attrelid = placed.relid AND attnum > 0 AND attgenerated = '' AND NOT attisdropped
    LOOP
        CONTINUE WHEN c.tree IS NULL AND c.attidentity = '';
        sql := CASE WHEN c.attidentity <> '' THEN format('zoneproof.next_identity(%L, %L)', placed.relid::regclass, c.attname) ELSE pg_get_expr(c.tree, 0) END;
        IF c.attnum = placed.key OR zoneproof.reads_clock(sql) OR placed.key IS NOT NULL AND c.attidentity = ''
            AND zoneproof.varying_calls(c.tree) NOT IN ('{}', (CASE WHEN c.atthasdef THEN '{nextval}' ELSE '{}' END)::name[]) -- zoneproof.draw serves that one
        THEN
            INSERT INTO zoneproof.deparsed (relid, column_name, sql) VALUES (placed.relid, c.attname, sql);
        END IF;
    END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.deparse_defaults FROM PUBLIC;

-- The text of a SQL-standard body, or null. PostgreSQL prints a parameter as its function's name and its own, which may read as a table's column,
-- and after an OUT parameter it prints another's. So those are printed as numbers, by taking their names away for a moment.
CREATE OR REPLACE FUNCTION zoneproof.body_of(id oid, OUT body text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    body := pg_get_function_sqlbody(id);
    PERFORM FROM pg_proc WHERE oid = id AND body IS NOT NULL AND proargnames IS NOT NULL
        AND (array_to_string(proargmodes, '') ~ 'o.*[ibv]' OR strpos(replace(body, quote_ident(proname) || '.', ''), quote_ident(proname)) > 0);
    IF FOUND THEN
        BEGIN
            UPDATE pg_proc SET proargnames = NULL WHERE oid = id;
            body := pg_get_function_sqlbody(id);
            RAISE SQLSTATE 'ZP0RO';
        EXCEPTION WHEN SQLSTATE 'ZP0RO' THEN
        END;
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.body_of FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.deparse() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET DateStyle = 'ISO' SET IntervalStyle = 'iso_8601' SET extra_float_digits = 1 AS $$
DECLARE
    id oid;
    stored record;
BEGIN
    FOR id IN SELECT zoneproof.touched_in('pg_proc') LOOP
        DELETE FROM zoneproof.deparsed WHERE function = id;
        INSERT INTO zoneproof.deparsed (function, sql) SELECT id, body FROM zoneproof.body_of(id) WHERE body IS NOT NULL;
    END LOOP;
    FOR id IN SELECT zoneproof.touched_in('pg_class') LOOP
        DELETE FROM zoneproof.deparsed WHERE relid = id;
        IF (SELECT relkind = 'v' FROM pg_class WHERE oid = id) THEN
            INSERT INTO zoneproof.deparsed (relid, events, sql) VALUES (id, 'siud', pg_get_viewdef(id));
        END IF;
        FOR stored IN
            SELECT * FROM zoneproof.expressions_of(id) WHERE kind = 'policy' OR kind IN ('default', 'check', 'key') AND zoneproof.calls_user_code(classid, objid)
        LOOP
            INSERT INTO zoneproof.deparsed (relid, events, sql)
            SELECT id, stored.events, format('SELECT %s FROM %I', pg_get_expr(stored.tree, id), relname) FROM pg_class WHERE oid = id;
        END LOOP;
        PERFORM zoneproof.deparse_defaults(p) FROM zoneproof.placements p WHERE relid = id;
    END LOOP;
END $$;

-- A query that calls functions with arguments of which nothing is known.
CREATE OR REPLACE FUNCTION zoneproof.calls(called oid[]) RETURNS text
STABLE RETURN (
    SELECT 'SELECT ' || string_agg(format('%I.%I()', nspname, proname), ', ' ORDER BY nspname, proname)
    FROM (
        SELECT nspname, proname FROM zoneproof.functions WHERE oid = ANY (called) AND NOT compiled
        UNION ALL SELECT 'zoneproof', 'checks_clock' WHERE 'zoneproof.checks_clock'::regproc = ANY (called)
        UNION ALL SELECT 'zoneproof', 'checks_shared_clock' WHERE 'zoneproof.checks_shared_clock'::regproc = ANY (called)
        UNION ALL SELECT 'zoneproof', 'checks_statement_clock' WHERE 'zoneproof.checks_statement_clock'::regproc = ANY (called)) AS named);

-- The same for an operator. The planner may put its commutator or its negator in its place, or one of theirs.
CREATE OR REPLACE FUNCTION zoneproof.operator_calls(operator oid) RETURNS text
STABLE RETURN zoneproof.calls(ARRAY(
    WITH RECURSIVE kin (oid) AS (
        SELECT operator
        UNION
        SELECT unnest(ARRAY[oprcom, oprnegate]) FROM kin JOIN pg_operator USING (oid))
    SELECT oprcode::oid FROM kin JOIN pg_operator USING (oid)));

-- The users' operators in a stored expression. The text of one doesn't give the schema of those in CASE, USING or NULLIF.
CREATE OR REPLACE FUNCTION zoneproof.operator_uses(class regclass, id oid) RETURNS SETOF text
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT sql FROM pg_depend, zoneproof.operator_calls(refobjid) AS sql
    WHERE classid = class AND objid = id AND refclassid = 'pg_operator'::regclass AND refobjid::bigint >= 16384 AND sql IS NOT NULL;
END $$;

-- The functions that run when a value takes a type, or leaves it. A cast may run when the value is only read.
CREATE OR REPLACE FUNCTION zoneproof.type_code(of_type oid, OUT sql text, OUT casts boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF of_type < 16384 THEN
        RETURN;
    END IF;
    SELECT zoneproof.calls(array_agg(function)), bool_or(is_cast) INTO sql, casts FROM zoneproof.members_of(of_type), LATERAL (
        SELECT called, false FROM pg_constraint c, unnest(ARRAY(
            SELECT refobjid FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND refclassid = 'pg_proc'::regclass
            UNION ALL SELECT marker FROM zoneproof.timed_checks WHERE oid = c.oid
            UNION ALL SELECT 'zoneproof.checks_clock'::regproc WHERE zoneproof.makes_time(conbin))) AS called
        WHERE contypid = member
        UNION ALL
        -- A cast runs only where both its types occur, so listing it under one is enough. It is left
        -- out for a type whose owner has no part in it.
        SELECT castfunc, true FROM pg_cast c WHERE c.oid >= 16384 AND member IN (castsource, casttarget) AND (
            SELECT own.typowner = proowner OR other.typowner <> proowner OR other.oid < 16384 FROM pg_proc f, pg_type own, pg_type other
            WHERE f.oid = castfunc AND own.oid = member AND other.oid = CASE member WHEN castsource THEN casttarget ELSE castsource END)
    ) AS uses (function, is_cast) WHERE member >= 16384 HAVING count(*) > 0;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.param_time_form(type pg_type) RETURNS name STABLE
RETURN CASE WHEN (type).typtype = 'p' AND (type).typname LIKE 'any_%' AND (type).typname <> 'anyenum' THEN 'any' ELSE zoneproof.time_form((type).oid) END;

-- In the JSON form of catalog.Function: the function itself, and then what a call of it may run besides.
CREATE OR REPLACE FUNCTION zoneproof.describe_function(p pg_proc, typed boolean) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    language constant name := (SELECT lanname FROM pg_language WHERE oid = p.prolang);
    compiled constant boolean := language IN ('c', 'internal');
    types constant oid[] := coalesce(p.proallargtypes, p.proargtypes::oid[]);
    body constant text := coalesce((SELECT sql FROM zoneproof.deparsed WHERE function = p.oid), p.prosrc);
    document jsonb := jsonb_build_object(
        'aggregate', p.prokind IN ('a', 'w'), 'opaque', NOT (p.provolatile = 'i' OR compiled),
        'gives', (SELECT min(zoneproof.oid_form(a.type)) FROM unnest(p.proallargtypes || p.prorettype, p.proargmodes) AS a (type, mode)
            WHERE coalesce(mode, 'o') IN ('o', 'b', 't')),
        'converts', (SELECT zoneproof.param_time_form(t) FROM pg_type t WHERE oid = p.prorettype AND typtype <> 'c'),
        'gives_integer', nullif(pg_basetype(p.prorettype) IN ('int4'::regtype, 'int8'::regtype), false),
        'volatile', p.provolatile = 'v', 'procedure', p.prokind = 'p', 'returns_set', p.proretset);
    indirect text[] := ARRAY(SELECT zoneproof.operator_uses('pg_proc', p.oid));
BEGIN
    IF p.prokind = 'a' THEN
        document := document || (SELECT jsonb_build_object('language', 'sql', 'body', zoneproof.calls(array_agg(refobjid)))
            FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND refclassid = classid);
    ELSIF NOT compiled THEN
        document := document || jsonb_build_object('language', language, 'body', body, 'settings', p.proconfig,
            'definer', CASE WHEN p.prosecdef THEN pg_get_userbyid(p.proowner) END,
            'params', (
                SELECT jsonb_agg((
                    SELECT jsonb_build_object('name', a.name, 'mode', coalesce(a.mode, 'i'), 'array', typelem <> 0, 'holds', zoneproof.oid_form(oid),
                        'time', zoneproof.param_time_form(t), 'key_type', zoneproof.key_type(coalesce(nullif(typelem, 0), oid)))
                    FROM pg_type t WHERE oid = a.type) ORDER BY a.n)
                FROM unnest(types, p.proargnames, p.proargmodes) WITH ORDINALITY AS a (type, name, mode, n)));
        -- Earlier releases took more code than a link carries. Routers count what is left out as dynamic SQL.
        IF octet_length(body) > 65536 THEN
            document := document || (SELECT CASE WHEN sum(octet_length(prosrc)) > 48 * 1024 * 1024 THEN '{"language": "unsent", "body": "SELECT"}' ELSE '{}' END::jsonb
                FROM pg_proc WHERE oid >= 16384);
        END IF;
    END IF;
    RETURN NEXT jsonb_strip_nulls(document);
    IF typed THEN
        indirect := indirect || ARRAY(SELECT sql FROM (SELECT DISTINCT unnest(types || p.prorettype)) AS used (type), zoneproof.type_code(type));
    END IF;
    IF p.proargdefaults IS NOT NULL THEN
        indirect := indirect || zoneproof.calls(ARRAY(SELECT called[1]::oid FROM regexp_matches(p.proargdefaults::text, ':(?:op)?funcid ([0-9]+)', 'g') AS called));
        -- With one parameter fewer than the function, this is meant only by a call that leaves one to its default.
        RETURN QUERY SELECT jsonb_build_object('language', 'sql', 'body', stand_in, 'params', (SELECT coalesce(jsonb_agg('{"mode": "i"}'::jsonb), '[]')
            FROM generate_series(2, greatest(p.pronargs, CASE p.prokind WHEN 'p' THEN cardinality(p.proargmodes) END))))
        FROM (
            SELECT 'SELECT CURRENT_TIMESTAMP' WHERE zoneproof.tree_reads_clock(p.proargdefaults) OR zoneproof.makes_time(p.proargdefaults)
            UNION ALL SELECT 'SELECT pg_catalog.clock_timestamp()' WHERE zoneproof.varying_calls(p.proargdefaults) && '{clock_timestamp,timeofday}'
            UNION ALL SELECT 'SELECT pg_catalog.random()' WHERE '' <> ANY (zoneproof.varying_calls(p.proargdefaults))
            UNION ALL SELECT 'SELECT pg_catalog.uuidv7()' WHERE zoneproof.varying_calls(p.proargdefaults) && '{nextval,uuidv7}') AS defaults (stand_in);
    END IF;
    RETURN QUERY SELECT jsonb_build_object('language', 'sql', 'body', sql) FROM unnest(indirect) AS sql WHERE sql IS NOT NULL;
END $$;

-- The functions that the catalog lists under a name, or null. Typed says that a type may have code.
CREATE OR REPLACE FUNCTION zoneproof.routines(namespace oid, name name, typed boolean) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    documents jsonb[] := ARRAY(SELECT zoneproof.describe_function(p, typed) FROM pg_proc p WHERE proname = name AND pronamespace = namespace AND oid::bigint >= 16384);
    indirect text[];
    o record;
BEGIN
    FOR o IN SELECT * FROM pg_operator WHERE oprname = name AND oprnamespace = namespace AND oid::bigint >= 16384 LOOP
        indirect := indirect || zoneproof.operator_calls(o.oid)
            || ARRAY(SELECT sql FROM (SELECT DISTINCT unnest(ARRAY[o.oprleft, o.oprright, o.oprresult])) AS used (type), zoneproof.type_code(type));
    END LOOP;
    IF typed THEN
        indirect := indirect || ARRAY(SELECT sql FROM pg_type, zoneproof.type_code(oid) WHERE typname = name AND typnamespace = namespace AND sql IS NOT NULL);
    END IF;
    IF documents = '{}' AND coalesce(indirect, '{}') = '{}' THEN
        RETURN NULL;
    END IF;
    documents := documents || ARRAY(SELECT jsonb_build_object('language', 'sql', 'body', sql) FROM unnest(indirect) AS sql WHERE sql IS NOT NULL);
    RETURN (SELECT jsonb_agg(jsonb_strip_nulls(jsonb_build_object('schema', zoneproof.schema_name(namespace), 'name', name, 'time', (
            SELECT min(form::text) FROM pg_proc, zoneproof.time_form(prorettype) AS form WHERE proname = name AND pronamespace = namespace AND oid::bigint >= 16384
            HAVING count(DISTINCT coalesce(form, '')) = 1))) || document ORDER BY document)
        FROM unnest(documents) AS document);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.names_key_type(name) RETURNS boolean IMMUTABLE
RETURN $1 IN ('int2', 'int4', 'int8', 'text', 'varchar', 'uuid');

-- An operator on built-in types can win over PostgreSQL's own from anywhere on
-- the path, by a closer match. One of an extension's types cannot.
-- Routers compute nothing with a minus but the sign of a key.
CREATE OR REPLACE VIEW zoneproof.shadows (nspname, name) AS
SELECT nspname, oprname FROM pg_operator o JOIN pg_namespace n ON n.oid = oprnamespace
WHERE o.oid >= 16384 AND (oprname = '=' OR oprname = '-' AND oprkind = 'l') AND oprleft < 16384 AND oprright < 16384
    AND coalesce(zoneproof.key_type(oprleft), zoneproof.key_type(oprright)) IS NOT NULL
UNION
SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
WHERE t.oid >= 16384 AND zoneproof.names_key_type(typname);
