-- What a router runs to meet the obligations of unique indexes (rule 37). Whatever reads rows runs as the client's role,
-- or as the table's owner if it has code (rule 18).

-- Sets search_path, until the caller returns, to that under which a unique index's condition is printed and read.
-- SQL can't name the schema of the operator in IS DISTINCT FROM, NULLIF, CASE or a comparison of rows. With no
-- path to it, those would compare a citext as text. From here on the caller must qualify its own names.
CREATE OR REPLACE FUNCTION zoneproof.take_path(schemas name[]) RETURNS void
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    PERFORM zoneproof.set_config('search_path', pg_catalog.concat('pg_catalog, ', pg_catalog.string_agg(pg_catalog.quote_ident(schema), ', '), ', pg_temp'), true)
    FROM pg_catalog.unnest(schemas) AS schema;
    IF NOT schemas OPERATOR(pg_catalog.<@) pg_catalog.current_schemas(false) THEN
        PERFORM zoneproof.refuse('a unique index that spans shards cannot be checked by a role that may not use its operators', 'Grant it USAGE on their schemas.');
    END IF;
END $$;

-- An index's condition, which picks no row if there is no index. Path is for take_path.
CREATE OR REPLACE FUNCTION zoneproof.index_condition(index oid, OUT condition text, OUT path name[])
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET DateStyle = 'ISO' SET extra_float_digits = 1 AS $$
DECLARE
    relation oid;
    tree pg_node_tree;
BEGIN
    SELECT indrelid, indpred INTO relation, tree FROM pg_index WHERE indexrelid = index;
    condition := (index IS NOT NULL)::text;
    IF tree::text ~ '[{](DISTINCT|NULLIF|CASETEST|ROWCOMPARE)EXPR ' THEN
        SELECT array_agg(DISTINCT zoneproof.schema_name(oprnamespace)) INTO path FROM pg_depend JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
        WHERE classid = 'pg_class'::regclass AND objid = index;
        PERFORM zoneproof.take_path(path);
    END IF;
    condition := coalesce(pg_catalog.pg_get_expr(tree, relation), condition);
END $$;

-- What those need to know of one. Match compares a row with the key $1. One that this shard has dropped ahead of the others has no index.
CREATE OR REPLACE FUNCTION zoneproof.describe_unique(wanted integer, OUT relation regclass, OUT index name, OUT names text,
    OUT anchor integer, OUT anchor_name text, OUT condition text, OUT match text, OUT path name[])
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
    SELECT relid, (SELECT relname FROM pg_class WHERE oid = indexes[1]), zoneproof.column_list(relid, columns, '%I'),
        u.anchor, zoneproof.column_list(relid, ARRAY[anchor_column], '%I'), c.condition, zoneproof.matches_key(relid, columns), c.path
    INTO relation, index, names, anchor, anchor_name, condition, match, path FROM zoneproof.unique_indexes u, zoneproof.index_condition(indexes[1]) c WHERE id = wanted;
END $$;

-- The same with no path. Release 0.3.0's checks, which a migration may find running, count on these columns.
CREATE OR REPLACE FUNCTION zoneproof.unique_facts(wanted integer, OUT relation regclass, OUT index name, OUT names text,
    OUT anchor integer, OUT anchor_name text, OUT condition text, OUT match text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    SELECT u.relation, u.index, u.names, u.anchor, u.anchor_name, u.condition, u.match
    INTO relation, index, names, anchor, anchor_name, condition, match FROM zoneproof.describe_unique(wanted) u;
END $$;

-- The condition that some columns equal the key $1, which is the JSON of a row.
CREATE OR REPLACE FUNCTION zoneproof.matches_key(relation oid, columns smallint[]) RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT string_agg(format('%I OPERATOR(pg_catalog.=) ($1 OPERATOR(pg_catalog.->>) %L)::%s', attname, 'f' || place,
        CASE zoneproof.key_type(atttypid) WHEN 'integer' THEN 'bigint' ELSE format_type(atttypid, -1) END), ' AND ')
    FROM unnest(columns) WITH ORDINALITY AS listed (number, place) JOIN pg_attribute ON attrelid = relation AND attnum = number);

-- Refuses unless a query would see all of a table's rows, and if need be their latest versions. Returns false if there are none.
CREATE OR REPLACE FUNCTION zoneproof.sees_all_rows(relation regclass, latest boolean DEFAULT true) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF zoneproof.own_pg_relation_size(relation, 'main') = 0 THEN
        RETURN false;
    ELSIF row_security_active(relation) OR NOT has_table_privilege(relation, 'SELECT') THEN
        PERFORM zoneproof.refuse(format('a constraint that spans shards cannot be checked by a role that may not read all of %s', relation),
            'Use a role that has SELECT on the table, and to which none of its policies apply.');
    ELSIF latest AND current_setting('transaction_isolation') NOT LIKE 'read %' THEN
        PERFORM zoneproof.refuse(format('a constraint that spans shards could miss rows of %s under this isolation level', relation), 'Use READ COMMITTED.');
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.key_digest(id integer, key text) RETURNS bytea STABLE
RETURN substr(sha256(convert_to(id || key, 'UTF8')), 1, 16);

-- Until the transaction ends, even if it is prepared and fails over, other shards' rivals for these keys wait.
-- In bulk, it takes one lock, which sends them on to the table of reservations.
CREATE OR REPLACE FUNCTION zoneproof.reserve_keys(id integer, keys jsonb, bulk boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    places tid[];
BEGIN
    IF bulk THEN
        PERFORM pg_advisory_xact_lock_shared(0x7A700010, id);
        WITH made AS (INSERT INTO zoneproof.reservations SELECT DISTINCT zoneproof.key_digest(id, key) FROM jsonb_array_elements_text(keys) AS key ORDER BY 1 RETURNING ctid)
        SELECT array_agg(ctid) INTO places FROM made;
        DELETE FROM zoneproof.reservations WHERE ctid = ANY (places);
    ELSE
        PERFORM pg_advisory_xact_lock_shared(0x7A700011, hashtext(id || key)) FROM jsonb_array_elements_text(keys) AS key;
    END IF;
    RETURN true;
END $$;

-- Whether no other transaction has one of those locks, perhaps after a wait. It keeps none.
CREATE OR REPLACE FUNCTION zoneproof.is_unreserved(space integer, number integer, waits boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF waits THEN
        PERFORM pg_advisory_xact_lock(space, number);
    ELSIF NOT pg_try_advisory_xact_lock(space, number) THEN
        RETURN false;
    END IF;
    RAISE SQLSTATE 'ZP011';
EXCEPTION WHEN SQLSTATE 'ZP011' THEN
    RETURN true;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.is_unreserved FROM PUBLIC;

-- Waits for the transactions that have reserved any of some keys, or else fails with 55P03 if there is one. It keeps no lock.
CREATE OR REPLACE FUNCTION zoneproof.outlast_reservations(id integer, keys jsonb, waits boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    bulk constant boolean := NOT zoneproof.is_unreserved(0x7A700010, id, waits => false);
    key text;
BEGIN
    FOR key IN SELECT jsonb_array_elements_text(keys) LOOP
        IF NOT zoneproof.is_unreserved(0x7A700011, hashtext(id || key), waits) THEN
            RAISE lock_not_available;
        END IF;
        CONTINUE WHEN NOT bulk;
        BEGIN
            PERFORM zoneproof.set_config('lock_timeout', '1ms', true) WHERE NOT waits;
            INSERT INTO zoneproof.reservations VALUES (zoneproof.key_digest(id, key));
            RAISE SQLSTATE 'ZP011';
        EXCEPTION WHEN SQLSTATE 'ZP011' THEN
        END;
    END LOOP;
END $$;

-- Gives those of some keys that a row here has. It keeps no lock. If another transaction's end might change
-- the answer, 'wait' waits, and 'try' gives a row of nulls. 'own' is for keys that this transaction has stored here.
CREATE OR REPLACE FUNCTION zoneproof.find_rivals(id integer, keys jsonb, manner text) RETURNS TABLE (key text, detail text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    u constant record := zoneproof.describe_unique(id);
    locks constant text := CASE WHEN has_any_column_privilege(u.relation, 'UPDATE') THEN CASE manner WHEN 'wait' THEN 'FOR SHARE' WHEN 'try' THEN 'FOR SHARE NOWAIT' END END;
    query constant text := format('SELECT pg_catalog.concat_ws('', '', %s), %s FROM ONLY %s WHERE %s AND %s ', u.names,
        CASE WHEN locks IS NULL THEN 'true' ELSE 'xmax OPERATOR(pg_catalog.=) 0 OR zoneproof.is_unchanged(tableoid, ctid)' END, u.relation, u.condition, u.match);
    settled boolean;
BEGIN
    IF zoneproof.has_strangers_code(u.relation) AND zoneproof.client_reads_all(u.relation) THEN
        RETURN QUERY SELECT r.* FROM zoneproof.continue_as_owner('find_rivals', ARRAY[id::text, keys::text, manner]) AS line, json_to_record(line::json) AS r (key text, detail text);
        RETURN;
    END IF;
    PERFORM zoneproof.outlast_reservations(id, keys, manner = 'wait') WHERE manner <> 'own';
    IF NOT zoneproof.sees_all_rows(u.relation, manner <> 'own') THEN
        keys := '[]';
    END IF;
    PERFORM zoneproof.take_path(u.path);
    FOR key IN SELECT pg_catalog.jsonb_array_elements_text(keys) LOOP
        EXECUTE query INTO detail, settled USING key::jsonb;
        IF NOT settled THEN
            EXECUTE pg_catalog.concat(query, locks) INTO detail, settled USING key::jsonb;
        END IF;
        CONTINUE WHEN detail IS NULL;
        detail := pg_catalog.format('Key (%s)=(%s)', u.names, detail);
        RETURN NEXT;
    END LOOP;
    RAISE SQLSTATE 'ZP011';
EXCEPTION WHEN SQLSTATE 'ZP011' THEN
    PERFORM zoneproof.allow_probe() WHERE zoneproof.doubts_copies();
WHEN lock_not_available THEN
    IF manner <> 'try' THEN
        RAISE;
    END IF;
    PERFORM zoneproof.allow_probe() WHERE zoneproof.doubts_copies();
    RETURN QUERY SELECT NULL::text, NULL::text;
END $$;

-- Gives each row's entry in a new index's anchor, and its key if the index has it, in the order of those.
CREATE OR REPLACE FUNCTION zoneproof.list_keys(id integer) RETURNS TABLE (key text, anchor integer, hash text, floor bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    u constant record := zoneproof.describe_unique(id);
BEGIN
    IF u.index IS NULL OR NOT zoneproof.sees_all_rows(u.relation) THEN -- an exception handler may have undone it
        RETURN;
    ELSIF zoneproof.has_strangers_code(u.relation) THEN
        RETURN QUERY SELECT r.* FROM zoneproof.continue_as_owner('list_keys', ARRAY[id::text]) AS line,
            json_to_record(line::json) AS r (key text, anchor integer, hash text, floor bigint);
    ELSE
        PERFORM zoneproof.take_path(u.path);
        RETURN QUERY EXECUTE pg_catalog.format('SELECT CASE WHEN %s AND ROW(%s) IS NOT NULL THEN pg_catalog.to_jsonb(ROW(%2$s))::text END COLLATE "C", $1,'
            ' pg_catalog.encode(pg_catalog.substr(zoneproof.hash(%s), 1, 8), ''hex''), $2 FROM ONLY %s WHERE %3$s IS NOT NULL ORDER BY 1 NULLS FIRST',
            u.condition, u.names, u.anchor_name, u.relation)
        USING u.anchor, pg_catalog.pg_sequence_last_value('zoneproof.entry_floor');
    END IF;
END $$;

-- Those whose condition calls a function or an operator that isn't built in, and so may come to pick other rows.
CREATE OR REPLACE FUNCTION zoneproof.fickle_uniques() RETURNS TABLE (id integer, index oid)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' BEGIN ATOMIC
    SELECT u.id, objid FROM zoneproof.unique_indexes u JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = ANY (indexes)
    WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass);
END;

-- The names in the error for a duplicate.
CREATE OR REPLACE FUNCTION zoneproof.name_unique(id integer, OUT schema name, OUT "table" name, OUT index name)
LANGUAGE sql STABLE BEGIN ATOMIC
    SELECT zoneproof.schema_name(relnamespace), relname, u.index FROM zoneproof.unique_facts(id) u JOIN pg_class ON oid = u.relation;
END;

-- Lets a query name the fields of a row that has no type.
CREATE OR REPLACE FUNCTION zoneproof.as_given(fields record) RETURNS record
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN fields;
END $$;

-- The query that says whether a partial index has the row $1, which is made of the columns that it reads.
-- Once its names are bound, it takes the search_path $2, for the bodies of the condition's functions.
CREATE OR REPLACE FUNCTION zoneproof.membership_query(wanted integer, OUT query text, OUT path name[])
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    SELECT format('SELECT CASE WHEN zoneproof.set_config(''search_path'', $2, true) IS NOT NULL THEN (%s) IS TRUE END FROM zoneproof.as_given($1) AS given (%s)', c.condition, (
            SELECT string_agg(format('%I %s %s', attname, format_type(atttypid, -1), -- the role may not be able to name a collation that isn't used
                CASE WHEN strpos(u.predicate, ':inputcollid ' || attcollation) + strpos(u.predicate, ':inputcollids ') > 0
                    THEN 'COLLATE ' || nullif(attcollation, 0)::regcollation END), ', ' ORDER BY attnum)
            FROM unnest(zoneproof.watched_columns(u.columns, u.predicate)) AS number JOIN pg_attribute ON attrelid = u.relid AND attnum = number)), c.path
    INTO query, path FROM zoneproof.uniques u,
        zoneproof.index_condition((SELECT indexrelid FROM pg_index WHERE indrelid = u.relid AND indpred::text = u.predicate COLLATE "C" LIMIT 1)) c WHERE u.id = wanted;
END $$;
