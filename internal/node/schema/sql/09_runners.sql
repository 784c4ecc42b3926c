-- PostgreSQL runs a table's code when it merely plans a query of it, or loads its partition key. So whatever
-- opens a user's table for somebody else does so in a runner (rule 18): a SECURITY DEFINER function of
-- the table's owner, from which no code can take another role. See journal/decisions/whose-rights.md.

-- What acts for the session's user must not act for a user's function, or for anything in a runner. Those may have another role.
CREATE OR REPLACE FUNCTION zoneproof.refuse_code(but_blocks boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF but_blocks AND right(stack, length(zoneproof.code_callers())) = zoneproof.code_callers() THEN -- which has the session's role
        stack := left(stack, -length(zoneproof.code_callers()));
    END IF;
    -- These keep the client's search_path, and lack their schema here if that has it.
    IF stack ~ 'function (repeat_edits|repeat_locks|list_locks|held_rows)[(]' THEN
        PERFORM FROM pg_proc WHERE proname IN ('repeat_edits', 'repeat_locks', 'list_locks', 'held_rows') AND pronamespace <> 'zoneproof'::regnamespace;
        stack := CASE WHEN FOUND THEN stack
            ELSE regexp_replace(stack, 'function (?=(repeat_edits|repeat_locks|list_locks)[(][^\n]*$|held_rows[(].*\mlist_locks[(][^\n]*$)', 'function zoneproof.', 'g') END;
    END IF;
    IF stack ~ '"$' -- which ends in a statement under query_to_xml and its like
        OR (CASE WHEN but_blocks THEN replace(stack, E'\nPL/pgSQL function inline_code_block line ', '') ELSE stack END)
            ~ '\n(SQL function |PL/pgSQL function (?!(?:zoneproof|"zoneproof")[.](?!"?(?:run_as|run_for|read_for)_[0-9])))'
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'only a router may call this function';
    END IF;
    -- A REFRESH or an ANALYZE takes the owner's role too, and adds nothing to the stack. PostgreSQL forbids this statement in those.
    BEGIN
        DEALLOCATE "zoneproof probe";
    EXCEPTION WHEN invalid_sql_statement_name THEN
        NULL;
    WHEN insufficient_privilege THEN
        RAISE insufficient_privilege USING MESSAGE = 'only a router may call this function';
    END;
END $$;

-- No dependency is recorded, so that DROP ROLE, DROP OWNED and REASSIGN OWNED pass over it. Only the caller may execute it.
CREATE OR REPLACE FUNCTION zoneproof.define_runner(name text, role oid, caller oid, definition text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET event_triggers = off AS $$
BEGIN
    EXECUTE format('CREATE FUNCTION zoneproof.%s_%s %s LANGUAGE plpgsql SECURITY DEFINER', name, role, definition);
    UPDATE pg_proc SET proowner = role, proacl = ARRAY[makeaclitem(caller, caller, 'EXECUTE', false)]
    WHERE oid = format('zoneproof.%s_%s', name, role)::regproc;
END $$;

-- Package transfer's takes many statements at once. Its transaction must drop it. A row of nulls follows each statement's rows.
CREATE OR REPLACE FUNCTION zoneproof.make_runner(role regrole) RETURNS void
RETURN zoneproof.define_runner('run_as', role, role, '(text[], text) RETURNS TABLE (place tid, author xid, line text, hashes bytea)'
    ' SET enable_seqscan = off SET enable_sort = off' -- a new index has no statistics
    ' AS ''DECLARE each pg_catalog.text; BEGIN FOREACH each IN ARRAY $1 LOOP RETURN QUERY EXECUTE each USING $2; RETURN NEXT; END LOOP; END''');

-- The others come in pairs, and may outlast their transaction. Their owner could alter them.
CREATE OR REPLACE VIEW zoneproof.runners AS
SELECT oid, proname AS name, proowner AS role,
    prosecdef AND NOT proisstrict AND proparallel = 'u' AND proname = CASE provolatile WHEN 's' THEN 'read_for_' WHEN 'v' THEN 'run_for_' ELSE '' END || proowner
        AND proconfig IS NOT DISTINCT FROM '{"search_path=pg_catalog, pg_temp"}' AND proacl = ARRAY[makeaclitem(10, 10, 'EXECUTE', false)] AS intact
FROM pg_proc WHERE pronamespace = 'zoneproof'::regnamespace AND proname >= 'read_for_' AND proname < 'run_for`' -- for the index
    AND (proname ^@ 'read_for_' OR proname ^@ 'run_for_');

-- Its caller must have locked zoneproof.ddl.
CREATE OR REPLACE FUNCTION zoneproof.provide_runners(role oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.define_runner(name, role, 10, '(statement text, arguments text[], path text) RETURNS SETOF text ' || volatility || $body$
        SET search_path = pg_catalog, pg_temp AS '
        DECLARE
            defines constant boolean := statement ~ ''^(ALTER|CREATE) '';
        BEGIN
            PERFORM set_config(''search_path'', path, true) WHERE path IS NOT NULL;
            IF defines THEN
                EXECUTE statement;
            ELSE
                RETURN QUERY EXECUTE statement USING arguments;
            END IF;
        END'$body$)
    FROM (VALUES ('read_for', 'STABLE'), ('run_for', 'VOLATILE')) AS pair (name, volatility) WHERE to_regproc(format('zoneproof.%s_%s', name, role)) IS NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.refuse_altered_runner(runner name) RETURNS boolean
RETURN zoneproof.refuse(format('the function zoneproof.%s cannot be changed or used', runner), 'The cluster keeps it, to act as the owner of a table.');

-- Follows each statement of DDL. Outside DDL, only the owners of reference tables and of constraints that span shards need runners.
CREATE OR REPLACE FUNCTION zoneproof.keep_runners() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off SET enable_seqscan = on AS $$
DECLARE
    wanted constant oid[] := ARRAY(SELECT DISTINCT relowner FROM pg_class WHERE oid = ANY (ARRAY(
        SELECT relid FROM zoneproof.placements WHERE copied UNION ALL SELECT relid FROM zoneproof.uniques
        UNION ALL SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint WHERE oid = ANY (ARRAY(SELECT conid FROM zoneproof.spanning_keys)))));
    r record;
BEGIN
    FOR r IN TABLE zoneproof.runners LOOP
        PERFORM zoneproof.refuse_altered_runner(r.name) WHERE r.intact IS NOT true OR obj_description(r.oid, 'pg_proc') IS NOT NULL
            OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = r.oid)
            OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = r.oid AND deptype <> 'n');
        IF r.role <> ALL (wanted) THEN
            EXECUTE format('DROP FUNCTION zoneproof.%I', r.name);
        END IF;
    END LOOP;
    PERFORM zoneproof.provide_runners(unnest(wanted));
END $$;

-- The query that calls one.
CREATE OR REPLACE FUNCTION zoneproof.call_of(runner name) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse_altered_runner(name) FROM zoneproof.runners WHERE name = runner AND intact IS NOT true;
    RETURN format('SELECT * FROM zoneproof.%I($1, $2, $3)', runner);
END $$;

-- Runs DDL, or a statement that gives one column of text. Its $1 has the arguments. Path is for code that needs the client's search_path.
CREATE OR REPLACE FUNCTION zoneproof.act_as(role oid, statement text, arguments text[] DEFAULT NULL, path text DEFAULT NULL) RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = on AS $$
BEGIN
    RETURN QUERY EXECUTE zoneproof.call_of('run_for_' || role) USING statement, arguments, path;
END $$;

-- The same for a query, under its caller's snapshot. Its code can write nothing, and leaves no setting or cursor.
CREATE OR REPLACE FUNCTION zoneproof.read_as(role oid, query text, arguments text[] DEFAULT NULL, path text DEFAULT NULL) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    whole boolean := false;
BEGIN
    PERFORM set_config('transaction_read_only', 'on', true);
    RETURN QUERY EXECUTE zoneproof.call_of('read_for_' || role) USING query, arguments, path;
    whole := true;
    RAISE SQLSTATE 'ZP0RO';
EXCEPTION WHEN SQLSTATE 'ZP0RO' THEN
    IF NOT whole THEN
        RAISE;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.owner_of(relation oid) RETURNS oid STABLE
RETURN (SELECT relowner FROM pg_class WHERE oid = relation);

-- Sets whether row security applies to some tables' owners, and returns those that it has changed.
-- While it doesn't, their views show all rows to anyone. So no other role's statement may run meanwhile.
CREATE OR REPLACE FUNCTION zoneproof.force_policies(relations oid[], forced boolean) RETURNS oid[]
LANGUAGE sql BEGIN ATOMIC
    WITH changed AS (UPDATE pg_class SET relforcerowsecurity = forced WHERE oid = ANY (relations) AND relforcerowsecurity <> forced RETURNING oid)
    SELECT array_agg(oid) FROM changed;
END;

-- The expressions that PostgreSQL folds as it plans any query of a table.
CREATE OR REPLACE FUNCTION zoneproof.planned_trees(relation oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (SELECT string_agg(tree, '') FROM (
        SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = relation AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
        UNION ALL SELECT stxexprs::text FROM pg_statistic_ext WHERE stxrelid = relation
        UNION ALL SELECT partexprs::text FROM pg_partitioned_table WHERE partrelid = ANY (relation || ARRAY(SELECT pg_partition_ancestors(relation)::oid))) AS stored (tree));
END $$;

-- Whether some expressions may run anything but the built-in functions that only compute.
-- Whatever a user has made has an OID of five digits or more. JSON calls an enum's cast.
CREATE OR REPLACE FUNCTION zoneproof.is_code(trees text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF trees IS NULL THEN
        RETURN false;
    END IF;
    RETURN trees ~ '[{]JSON(?!VALUEEXPR|FORMAT)' OR EXISTS (
        SELECT FROM regexp_matches(trees, ':([a-z_]*(?:funcid|fnoid|type|typeid|relid|opno)) ([0-9]+)', 'g') AS field, CAST(field[2] AS oid) AS id
        WHERE CASE WHEN field[1] ~ 'funcid|fnoid' THEN NOT EXISTS (
                SELECT FROM pg_proc WHERE oid = id AND CASE WHEN pronamespace = 'zoneproof'::regnamespace THEN proname ~ '^(moving_hash$|awaits_key$|stand_in_)'
                    ELSE id < 10000 AND proname <> 'satisfies_hash_partition' AND (provolatile = 'i' OR proname ~ '^(current_setting$|now$|timestamp|date)') END)
            ELSE id >= 10000 AND NOT EXISTS (SELECT FROM pg_enum WHERE enumtypid = id AND field[1] ~ 'type') END);
END $$;

-- The same for planning or writing a table. Making a row from text checks its domains, and a range's index calls its subtype_diff.
CREATE OR REPLACE FUNCTION zoneproof.has_code(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN zoneproof.is_code((SELECT string_agg(tree, '') COLLATE "C" FROM (
        SELECT zoneproof.planned_trees(relation)
        UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = relation AND conname <> 'zoneproof_guard'
            AND CASE conname WHEN 'zoneproof_fits' THEN zoneproof.definition(relation, conname) <> zoneproof.size_check(relation) ELSE true END
        UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = relation
        UNION ALL SELECT (SELECT adbin::text FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum) FROM pg_attribute WHERE attrelid = relation AND attgenerated <> ''
        UNION ALL SELECT (SELECT string_agg(CASE WHEN ranged THEN ':rangetype ' || atttypid || ' ' ELSE (SELECT string_agg(conbin::text, '') FROM pg_constraint WHERE contypid = member) END, '')
            FROM zoneproof.members_of(atttypid))
        FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384) AS stored (tree)));
END $$;

-- Whether the calling role would run another's code, if it used a table that the client's statement may never have named.
CREATE OR REPLACE FUNCTION zoneproof.has_strangers_code(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce(pg_get_userbyid(zoneproof.owner_of(relation)) <> current_user AND zoneproof.has_code(relation), false);
END $$;

-- Whether a statement may have come to a table by way of an owner that its client doesn't trust: through our own DDL, or a foreign key
-- between two owners. Such a key leads only to the tables that its actions write, unless it meets code, which could go anywhere.
CREATE OR REPLACE FUNCTION zoneproof.may_reach_strangers(relation oid) RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN zoneproof.is_author() OR EXISTS (
        WITH RECURSIVE keys AS (
            SELECT conrelid AS child, confrelid AS parent, conkey AS columns, ARRAY[confdeltype, confupdtype] AS actions FROM pg_constraint WHERE contype = 'f'
        ), met AS (
            SELECT keys.* FROM keys JOIN pg_class c ON c.oid = child JOIN pg_class p ON p.oid = parent WHERE c.relowner <> p.relowner
            UNION SELECT keys.* FROM met JOIN keys ON met.child IN (keys.parent, keys.child) WHERE NOT met.actions <@ '{a,r}')
        SELECT FROM met WHERE 'd' = ANY (actions)
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = child AND attnum = ANY (columns) AND atttypid >= 16384) -- which may have a cast
            OR EXISTS (SELECT FROM unnest(ARRAY[child, parent]) AS side WHERE zoneproof.has_code(side))
            OR NOT actions <@ '{a,r}' AND (child = relation OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = child) OR EXISTS (
                SELECT FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid
                WHERE tgrelid = child AND NOT tgisinternal AND (pronamespace <> 'zoneproof'::regnamespace OR zoneproof.is_code(tgqual::text)))));
END $$;

-- Whether the transaction may have taken either way on this shard. A key fires only for a write at one of its ends, whose lock lasts as long as the effects do.
CREATE OR REPLACE FUNCTION zoneproof.has_crossed_owners() RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET restrict_nonsystem_relation_kind = '' AS $$
DECLARE
    ends constant oid[] := ARRAY(SELECT unnest(ARRAY[conrelid, confrelid])
        FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_class p ON p.oid = confrelid WHERE contype = 'f' AND c.relowner <> p.relowner);
BEGIN
    RETURN zoneproof.is_author() OR ends <> '{}' AND EXISTS (SELECT FROM zoneproof.own_locks WHERE relation = ANY (ends) AND mode <> 'AccessShareLock');
END $$;

-- For what follows a write or a lock of a table. That is as a rule the client's own, and must then be judged alike on every shard.
CREATE OR REPLACE FUNCTION zoneproof.is_left_to_owner(relation oid) RETURNS boolean STABLE
RETURN CASE WHEN zoneproof.has_strangers_code(relation) THEN zoneproof.may_reach_strangers(relation) ELSE false END;

CREATE OR REPLACE FUNCTION zoneproof.can_name(role oid, relation oid) RETURNS boolean STABLE
RETURN (SELECT has_schema_privilege(role, relnamespace, 'USAGE') FROM pg_class WHERE oid = relation);

-- Provides the runners of a role that can act on a table and on some members of its family: an owner with the rights of all.
-- If there is none, the session's role will do for tables with no code.
CREATE OR REPLACE FUNCTION zoneproof.role_for(relation regclass, members oid[]) RETURNS oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    owners constant oid[] := ARRAY(SELECT DISTINCT zoneproof.owner_of(member) FROM unnest(members) AS member);
    chosen oid := (SELECT min(one) FROM unnest(owners) AS one
        WHERE zoneproof.can_name(one, relation) AND (SELECT bool_and(pg_has_role(one, other, 'USAGE')) FROM unnest(owners) AS other));
BEGIN
    IF chosen IS NULL THEN
        PERFORM zoneproof.refuse(format('the code of %s cannot be run as its owner', member::regclass),
            format('Give %s and any partitions or children one owner, and grant that role USAGE on its schema.', relation))
        FROM unnest(members) AS member WHERE zoneproof.has_code(member);
        chosen := quote_ident(zoneproof.client_role())::regrole;
    END IF;
    PERFORM zoneproof.provide_runners(chosen);
    RETURN chosen;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.owner_of_family(relation oid) RETURNS oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN zoneproof.role_for(relation, ARRAY(SELECT zoneproof.family_of(relation)));
END $$;

-- A query of all the rows of ONLY one table, for whoever has locked zoneproof.ddl.
CREATE OR REPLACE FUNCTION zoneproof.inspect(relation oid, query text) RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lifted constant oid[] := zoneproof.force_policies(ARRAY[relation], false);
    role constant oid := zoneproof.role_for(relation, ARRAY[relation]);
BEGIN
    RETURN QUERY SELECT * FROM zoneproof.read_as(role, query);
    PERFORM zoneproof.force_policies(lifted, true);
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.define_runner, zoneproof.make_runner, zoneproof.provide_runners, zoneproof.keep_runners, zoneproof.call_of, zoneproof.refuse_altered_runner,
    zoneproof.act_as, zoneproof.read_as, zoneproof.force_policies, zoneproof.role_for, zoneproof.owner_of_family, zoneproof.inspect FROM PUBLIC;

SELECT zoneproof.keep_runners();
