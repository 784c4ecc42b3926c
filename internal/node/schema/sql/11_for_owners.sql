-- What a router does to a table on a client's behalf, if that has another role's code (rule 18). A cascade can
-- reach any table, whether or not the client trusts its owner. No statement here is the caller's own text.

CREATE OR REPLACE FUNCTION zoneproof.client_reads_all(relation oid) RETURNS boolean STABLE
RETURN (SELECT has_table_privilege(zoneproof.client_role(), oid, 'SELECT') AND has_schema_privilege(zoneproof.client_role(), relnamespace, 'USAGE')
        AND (NOT relrowsecurity OR NOT relforcerowsecurity AND pg_has_role(zoneproof.client_role(), relowner, 'USAGE'))
    FROM pg_class WHERE oid = relation);

-- Returns a table's owner, if a statement has asked, and its client may.
CREATE OR REPLACE FUNCTION zoneproof.owner_for_client(relation regclass, may boolean) RETURNS oid
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.require_direct_call();
    IF may IS NOT true THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for all rows of table %s', relation);
    END IF;
    RETURN zoneproof.owner_of(relation);
END $$;

-- The statement of package spanning for one job of a foreign key. Its $1 has an array of values for each column,
-- and then one of whole keys if there are several. Becomes has the new key that children are to follow.
CREATE OR REPLACE FUNCTION zoneproof.key_statement(id integer, job text, becomes text[], OUT role oid, OUT statement text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    c constant pg_constraint := (SELECT k FROM pg_constraint k WHERE oid = zoneproof.spanning_constraint(id));
    relation constant regclass := CASE WHEN job LIKE '% parents' THEN c.confrelid ELSE c.conrelid END;
    columns constant smallint[] := CASE WHEN job LIKE '% parents' THEN c.confkey ELSE c.conkey END;
    action constant "char" := CASE job WHEN 'on delete' THEN c.confdeltype WHEN 'on update' THEN c.confupdtype END;
    deletes constant boolean := job = 'on delete' AND action = 'c';
    names constant text := zoneproof.column_list(relation, columns, '%I');
    key constant text := format('pg_catalog.to_jsonb(ROW(%s))::pg_catalog.text', names);
    condition text;
    following text;
BEGIN
    role := zoneproof.owner_for_client(relation, zoneproof.client_reads_all(relation)
        AND has_table_privilege(zoneproof.client_role(), relation, CASE WHEN deletes THEN 'DELETE' ELSE 'UPDATE' END)
        AND (action IS NULL OR action IN ('c', 'n') AND NOT zoneproof.shows_who_acts(c)));
    SELECT string_agg(format('%I OPERATOR(pg_catalog.=) ANY ($1[%s]::pg_catalog.%I[])', attname, place,
            CASE zoneproof.key_type(atttypid) WHEN 'integer' THEN 'int8' WHEN 'text' THEN 'text' ELSE (SELECT typname FROM pg_type WHERE oid = atttypid) END), ' AND ')
            || CASE WHEN count(*) > 1 THEN format(' AND %s OPERATOR(pg_catalog.=) ANY ($1[%s]::pg_catalog.text[])', key, count(*) + 1) ELSE '' END,
        string_agg(format('%I = %L', attname, CASE action WHEN 'c' THEN becomes[place] END), ', ')
            FILTER (WHERE job = 'on update' OR attnum = ANY (coalesce(c.confdelsetcols, columns)))
    INTO condition, following FROM unnest(columns) WITH ORDINALITY AS listed (number, place) JOIN pg_attribute ON attrelid = relation AND attnum = number;
    statement := CASE
        WHEN deletes THEN format('DELETE FROM ONLY %s WHERE %s RETURNING NULL', relation, condition)
        WHEN action IS NOT NULL THEN format('UPDATE ONLY %s SET %s WHERE %s RETURNING NULL', relation, following, condition)
        WHEN job = 'list children' THEN format('SELECT DISTINCT %s FROM ONLY %s WHERE ROW(%s) IS NOT NULL', key, relation, names)
        WHEN job = 'find recent children' THEN format('SELECT %s FROM ONLY %s WHERE %s AND %s', key, relation, condition,
            '(xmin::pg_catalog.text::bigint OPERATOR(pg_catalog.-) zoneproof.own_pg_current_xact_id_if_assigned()::pg_catalog.text::bigint)::bit(32)::integer OPERATOR(pg_catalog.>=) 0')
        ELSE format('SELECT %s FROM ONLY %s WHERE %s %s', key, relation, condition, CASE WHEN job LIKE 'lock %' THEN 'FOR KEY SHARE' END) END;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.read_keys(id integer, job text, keys text[], path text DEFAULT current_setting('search_path')) RETURNS SETOF text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT key FROM zoneproof.key_statement(id, job, NULL), zoneproof.read_as(role, statement, keys, path) AS key;
END $$;

-- For the jobs that lock or write.
CREATE OR REPLACE FUNCTION zoneproof.keep_keys(id integer, job text, keys text[], becomes text[] DEFAULT NULL,
    path text DEFAULT current_setting('search_path')) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT key FROM zoneproof.key_statement(id, job, becomes), zoneproof.act_as(role, statement, keys, path) AS key WHERE key IS NOT NULL;
END $$;

-- Has one of our functions that run with their caller's rights go on as a table's owner. The first
-- argument says which table. Shard 0 has judged a reference table's edits and locks by its policies already.
CREATE OR REPLACE FUNCTION zoneproof.continue_as_owner(job text, arguments text[], path text DEFAULT current_setting('search_path')) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relation regclass;
    role oid;
    lifted oid[];
BEGIN
    IF job IN ('find_rivals', 'list_keys') THEN
        relation := (zoneproof.unique_facts(arguments[1]::integer)).relation;
    ELSE
        relation := (SELECT relid FROM zoneproof.placements WHERE relid = arguments[1]::regclass AND copied);
    END IF;
    role := zoneproof.owner_for_client(relation, CASE job
        WHEN 'find_rivals' THEN zoneproof.client_reads_all(relation)
        WHEN 'list_keys' THEN zoneproof.client_reads_all(relation)
        WHEN 'held_rows' THEN zoneproof.client_reads_all(relation) AND has_any_column_privilege(zoneproof.client_role(), relation, 'UPDATE')
        ELSE zoneproof.this_shard() <> 0 AND has_any_column_privilege(zoneproof.client_role(), relation, 'SELECT') AND CASE
            WHEN arguments[3] IS NULL THEN has_table_privilege(zoneproof.client_role(), relation, 'DELETE')
            ELSE has_any_column_privilege(zoneproof.client_role(), relation, CASE WHEN job = 'repeat_edits' AND arguments[2] IS NULL THEN 'INSERT' ELSE 'UPDATE' END) END END);
    IF job = 'list_keys' THEN
        RETURN QUERY SELECT * FROM zoneproof.read_as(role, 'SELECT to_json(r)::text FROM zoneproof.list_keys($1[1]::integer) AS r', arguments);
        RETURN;
    ELSIF job LIKE 'repeat%' THEN
        lifted := zoneproof.force_policies(ARRAY[relation], false);
    END IF;
    RETURN QUERY SELECT * FROM zoneproof.act_as(role, CASE job
        WHEN 'find_rivals' THEN 'SELECT pg_catalog.to_json(r)::pg_catalog.text FROM zoneproof.find_rivals($1[1]::integer, $1[2]::pg_catalog.jsonb, $1[3]) AS r'
        WHEN 'held_rows' THEN 'SELECT * FROM zoneproof.held_rows($1[1], $1[2]::pg_catalog.tid[])'
        WHEN 'repeat_edits' THEN 'SELECT zoneproof.repeat_edits(pg_catalog.json_build_array($1[1:3]))::pg_catalog.text'
        WHEN 'repeat_locks' THEN 'SELECT zoneproof.repeat_locks(pg_catalog.json_build_array($1[1:3]), $1[4]::boolean)::pg_catalog.text' END, arguments, path);
    PERFORM zoneproof.force_policies(lifted, true) WHERE lifted IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.digest_query(relation regclass) RETURNS text STABLE SET search_path = pg_catalog, pg_temp
RETURN format('SELECT concat(sum(hashtextextended(zoneproof.spell(t.*), 0))) FROM ONLY %s AS t', relation);

CREATE OR REPLACE FUNCTION zoneproof.digest_as_owner(name text) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relation constant regclass := (SELECT relid FROM zoneproof.placements WHERE relid = name::regclass AND copied);
BEGIN
    RETURN (SELECT * FROM zoneproof.read_as(zoneproof.owner_for_client(name::regclass, zoneproof.client_reads_all(relation)), zoneproof.digest_query(relation)));
END $$;

-- For zoneproof status, which compares the copies of a reference table in one cut. Its caller reads one that the owner can't name,
-- if planning folds no code. An owner that could grant itself the schema might add some meanwhile.
CREATE OR REPLACE FUNCTION zoneproof.digest_copy(name text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET constraint_exclusion = off SET row_security = off AS $$
DECLARE
    digest text;
BEGIN
    IF (SELECT zoneproof.can_name(relowner, c.oid) OR pg_has_role(relowner, nspowner, 'MEMBER') OR zoneproof.is_code(zoneproof.planned_trees(c.oid))
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = name::regclass) IS NOT false
    THEN
        RETURN zoneproof.digest_as_owner(name);
    END IF;
    EXECUTE zoneproof.digest_query(name::regclass) INTO digest;
    RETURN digest;
END $$;
