-- Unique indexes that span shards (rule 37): which can be kept, and how a write tells the node of its obligations.

-- No setting holds back an INFO, but it is sent in the encoding of the moment, which a caller may have set. The kinds are those of wire.Obligation.
CREATE OR REPLACE FUNCTION zoneproof.oblige(kind text, id integer, key text, entry text DEFAULT '0 0 0') RETURNS boolean
LANGUAGE plpgsql SET client_encoding = 'UTF8' AS $$
BEGIN
    IF pg_catalog.current_setting('event_source') OPERATOR(pg_catalog.<>) 'zoneproof' THEN -- see is_unwrapped
        RETURN zoneproof.refuse('this shard''s primary runs a release that cannot keep a constraint that spans shards', 'Finish the upgrade.');
    END IF;
    RAISE INFO SQLSTATE 'ZP037' USING MESSAGE = pg_catalog.concat(kind, id, ' ', entry), DETAIL = key;
    RETURN false;
END $$;

-- What mends a constraint matters only where a statement may have broken it first. A router then asks to be told.
CREATE OR REPLACE FUNCTION zoneproof.report_mend(kind text, id integer, key record) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN pg_catalog.current_setting('zoneproof.tells_mends', true) OPERATOR(pg_catalog.=) 'on' AND key IS NOT NULL
        THEN zoneproof.oblige(kind, id, pg_catalog.to_jsonb(key)::pg_catalog.text) END;
END $$;

-- Reports a row that has left a partial index, and kept its key. If the role can't evaluate the condition, the row may have.
-- Path is the writer's search_path, under which PostgreSQL has run the condition's functions.
CREATE OR REPLACE FUNCTION zoneproof.report_leaver(id integer, key record, becomes record, was record, path text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET array_nulls = on AS $$
DECLARE
    membership constant record := zoneproof.membership_query(id);
    report constant text := concat(to_jsonb(key), E'\nleft');
    fixed_path text;
    had boolean := true;
    has boolean := false;
BEGIN
    BEGIN
        PERFORM zoneproof.take_path(membership.path);
        fixed_path := pg_catalog.current_setting('search_path');
        EXECUTE membership.query INTO had USING was, path;
        IF had THEN
            PERFORM zoneproof.set_config('search_path', fixed_path, true);
            EXECUTE membership.query INTO has USING becomes, path;
        END IF;
    EXCEPTION WHEN OTHERS THEN
    END;
    RETURN CASE WHEN had AND NOT has THEN zoneproof.oblige('x', id, report) END;
END $$;

-- All the columns that an index reads, in order.
CREATE OR REPLACE FUNCTION zoneproof.watched_columns(columns smallint[], predicate text) RETURNS smallint[] IMMUTABLE
RETURN ARRAY(SELECT unnest(columns) UNION SELECT used[1]::smallint FROM regexp_matches(predicate, ':varattno (-?[0-9]+)', 'g') AS used ORDER BY 1);

-- Two values of these types are equal just if their JSON is, whatever the settings. An enum's labels can be renamed under a writer.
CREATE OR REPLACE FUNCTION zoneproof.spells_alike(a pg_attribute) RETURNS boolean STABLE
RETURN a.attgenerated = '' AND (SELECT collisdeterministic FROM pg_collation WHERE oid = a.attcollation) IS NOT false AND (
    zoneproof.key_type(a.atttypid) IS NOT NULL OR a.atttypid = ANY ('{boolean,date,timestamp}'::regtype[])
    OR a.atttypid = 'bpchar'::regtype AND a.atttypmod >= 0);

-- A table's unique indexes and exclusion constraints under which rows with different shard keys may conflict.
-- Anchor is null if one can't be kept. It is the column that is likeliest to tell rows apart.
CREATE OR REPLACE FUNCTION zoneproof.spanning_indexes(relation oid)
RETURNS TABLE (index oid, valid boolean, columns smallint[], predicate text, watched smallint[], anchor smallint)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    shard_key constant smallint := (SELECT key FROM zoneproof.placements WHERE relid = relation);
    i pg_index;
BEGIN
    FOR i IN
        SELECT * FROM pg_index WHERE indrelid = relation AND shard_key IS NOT NULL AND (indisunique OR indisexclusion) AND (
            SELECT true FROM generate_series(0, indnkeyatts - 1) AS n
            WHERE indkey[n] = shard_key AND (SELECT zoneproof.key_type(opcintype) FROM pg_opclass WHERE oid = indclass[n]) IS NOT NULL
                AND (SELECT collisdeterministic FROM pg_collation WHERE oid = indcollation[n]) IS NOT false
                AND (SELECT (SELECT oprname = '=' FROM pg_operator WHERE oid = conexclop[n + 1]) FROM pg_constraint
                    WHERE conrelid = relation AND conindid = indexrelid AND conexclop IS NOT NULL) IS NOT false
            LIMIT 1) IS NULL
    LOOP
        index := i.indexrelid;
        valid := i.indisvalid;
        columns := i.indkey[:i.indnkeyatts - 1];
        predicate := concat(i.indpred);
        watched := zoneproof.watched_columns(columns, predicate);
        SELECT attnum INTO anchor FROM pg_attribute
        WHERE attrelid = relation AND attnum = ANY (columns) AND attnum <> shard_key AND (zoneproof.key_type(atttypid) IS NOT NULL OR atttypid = 'bpchar'::regtype)
            AND NOT i.indisexclusion AND i.indimmediate AND NOT i.indnullsnotdistinct
            AND (SELECT relkind = 'r' FROM pg_class WHERE oid = relation) AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)
            AND cardinality(watched) = (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = relation AND a.attnum = ANY (watched) AND a.attgenerated = '')
            AND (SELECT bool_and(zoneproof.spells_alike(a) AND a.attcollation = i.indcollation[n]
                    AND (SELECT opcnamespace = 'pg_catalog'::regnamespace AND (opcintype = 'bpchar'::regtype) = (a.atttypid = 'bpchar'::regtype)
                        FROM pg_opclass WHERE oid = i.indclass[n]))
                FROM generate_series(0, i.indnkeyatts - 1) AS n JOIN pg_attribute a ON a.attrelid = relation AND a.attnum = i.indkey[n])
        ORDER BY zoneproof.key_type(atttypid) IS NOT DISTINCT FROM 'integer', array_position(columns, attnum) LIMIT 1;
        RETURN NEXT;
    END LOOP;
END $$;

-- Some columns' names, each in a pattern of format.
CREATE OR REPLACE FUNCTION zoneproof.column_list(relation oid, columns smallint[], pattern text) RETURNS text STABLE
RETURN (SELECT string_agg(format(pattern, attname), ', ' ORDER BY place)
    FROM unnest(columns) WITH ORDINALITY AS listed (number, place) JOIN pg_attribute ON attrelid = relation AND attnum = number);

-- Of several indexes that compare the same, PostgreSQL blames the oldest.
CREATE OR REPLACE VIEW zoneproof.unique_indexes AS
SELECT u.id, u.relid, u.columns, u.predicate, u.anchor, u.retyped, found.* FROM zoneproof.uniques u, LATERAL (
    SELECT array_agg(s.index ORDER BY s.index) AS indexes, any_value(s.watched) AS watched, any_value(s.anchor) AS anchor_column
    FROM zoneproof.spanning_indexes(u.relid) s WHERE (s.columns, s.predicate) = (u.columns, u.predicate)
        AND NOT EXISTS (SELECT FROM zoneproof.uniques other WHERE other.relid = u.relid AND other.indexid = s.index AND other.id <> u.id)) AS found;

-- A trigger's condition, as report_entry is. For an update, former is the old key, and becomes and was have all the columns that the index reads.
CREATE OR REPLACE FUNCTION zoneproof.report_unique(id integer, index integer, anchor anyelement, key record) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN key IS NOT NULL THEN zoneproof.oblige('s', id, pg_catalog.to_jsonb(key)::pg_catalog.text, pg_catalog.concat(index, ' ',
        pg_catalog.encode(pg_catalog.substr(zoneproof.hash(anchor), 1, 8), 'hex'), ' ', pg_catalog.pg_sequence_last_value('zoneproof.entry_floor'))) END;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.report_unique(id integer, index integer, anchor anyelement, key record, former record, becomes record, was record) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT pg_catalog.record_image_eq(key, former) THEN
        PERFORM zoneproof.report_mend('x', id, former);
    ELSIF pg_catalog.current_setting('zoneproof.tells_mends', true) OPERATOR(pg_catalog.=) 'on' AND key IS NOT NULL AND NOT pg_catalog.record_image_eq(becomes, was) THEN
        PERFORM zoneproof.report_leaver(id, key, becomes, was, pg_catalog.current_setting('search_path'));
    END IF;
    RETURN CASE WHEN NOT pg_catalog.record_image_eq(becomes, was) THEN zoneproof.report_unique(id, index, anchor, key) END;
END $$;

-- The condition of the last trigger before an insert, which skips the row. For ON CONFLICT, a router lists under each arbiter
-- the keys that other shards have. Anyone else who sets that leaves an obligation that no router will meet.
CREATE OR REPLACE FUNCTION zoneproof.is_taken(id integer, key record) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    listed constant pg_catalog.text := pg_catalog.current_setting('zoneproof.taken', true);
    taken pg_catalog.jsonb;
BEGIN
    IF listed OPERATOR(pg_catalog.<>) '' AND key IS NOT NULL THEN
        taken := pg_catalog.jsonb_object_field(listed::pg_catalog.jsonb, id::pg_catalog.text);
    END IF;
    IF taken IS NULL OR zoneproof.oblige('p', id, pg_catalog.to_jsonb(key)::pg_catalog.text) THEN
        RETURN false;
    END IF;
    RETURN pg_catalog.jsonb_exists(taken, pg_catalog.to_jsonb(key)::pg_catalog.text);
END $$;

CREATE OR REPLACE VIEW zoneproof.unique_triggers (relid, name, event, condition) AS
SELECT relid, wanted.* FROM zoneproof.unique_indexes, zoneproof.column_list(relid, columns, 'new.%I') AS key, zoneproof.column_list(relid, columns, 'old.%I') AS former,
    format('report_unique(%s, %s, %s, ROW(%s)', id, anchor, zoneproof.column_list(relid, ARRAY[anchor_column], 'new.%I'), key) AS report,
    LATERAL (VALUES
        (format('zoneproof_unique_%s_insert', id), 'AFTER INSERT', report || ')'),
        (format('zoneproof_unique_%s_update', id), 'AFTER UPDATE',
            format('%s, ROW(%s), ROW(%s), ROW(%s))', report, former, zoneproof.column_list(relid, watched, 'new.%I'), zoneproof.column_list(relid, watched, 'old.%I'))),
        (format('zoneproof_unique_%s_delete', id), 'AFTER DELETE', format('report_mend(''x''::text, %s, ROW(%s))', id, former)),
        (format('~zoneproof_unique_%s', id), 'BEFORE INSERT', format('is_taken(%s, ROW(%s))', id, key))) AS wanted
WHERE indexes IS NOT NULL;

CREATE OR REPLACE FUNCTION zoneproof.report_constraint(kind text, id integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE zoneproof.installation SET format = 2 WHERE format = 1; -- which release 0.2.0 refuses to serve
    PERFORM zoneproof.oblige(kind, id, '') WHERE NOT zoneproof.repeats_lost_ddl();
    PERFORM zoneproof.set_config('zoneproof.new_uniques', concat(current_setting('zoneproof.new_uniques', true), ' ', id), true) -- for report_new_keys
    WHERE kind = 'u' AND NOT zoneproof.repeats_lost_ddl();
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.report_constraint FROM PUBLIC;

-- Retires some global indexes. Those that were declared get other ids, and so start with no entries.
CREATE OR REPLACE FUNCTION zoneproof.renew_global_indexes(ids integer[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    former zoneproof.global_indexes;
BEGIN
    FOR former IN SELECT * FROM zoneproof.global_indexes WHERE id = ANY (ids) ORDER BY attnum LOOP
        UPDATE zoneproof.global_indexes SET relid = NULL, ready = false, filled = false WHERE id = former.id;
        INSERT INTO zoneproof.global_indexes (id, relid, attnum, async)
        SELECT max(id) + 1, former.relid, former.attnum, former.async FROM zoneproof.global_indexes HAVING former.declared;
    END LOOP;
END $$;

-- Has a table's count as new, with their anchors.
CREATE OR REPLACE FUNCTION zoneproof.forget_uniques(target oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.renew_global_indexes(ARRAY(SELECT anchor FROM zoneproof.uniques WHERE relid = target));
    DELETE FROM zoneproof.uniques WHERE relid = target;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.renew_global_indexes, zoneproof.forget_uniques FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.is_valid_index(index oid) RETURNS boolean STABLE
RETURN EXISTS (SELECT FROM pg_index WHERE indexrelid = index AND indisvalid);

-- Follows each piece of DDL on a sharded table. The anchor is ready at once, since the
-- transaction can't commit until a router has compared the rows that exist, which reports their entries.
--
-- Each partial index gets an id of its own, since two conditions may have one tree on an added shard, and two on the others.
CREATE OR REPLACE FUNCTION zoneproof.register_uniques(t zoneproof.tables, above integer DEFAULT 0) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s record;
    known zoneproof.uniques;
    anchored integer;
    registered integer;
BEGIN
    IF EXISTS (SELECT FROM zoneproof.uniques WHERE relid = t.relid AND retyped) THEN
        PERFORM zoneproof.forget_uniques(t.relid) WHERE t.relid IN (SELECT relid FROM zoneproof.rewritten); -- which no trigger has seen
    END IF;
    FOR s IN
        SELECT * FROM zoneproof.spanning_indexes(t.relid) ORDER BY (SELECT NOT indisprimary FROM pg_index WHERE indexrelid = index), index::regclass::text COLLATE "C"
    LOOP
        SELECT * INTO known FROM zoneproof.uniques WHERE (relid, columns, predicate) = (t.relid, s.columns, s.predicate)
            AND (predicate = '' OR indexid = s.index OR NOT s.valid OR NOT zoneproof.is_valid_index(indexid))
        ORDER BY indexid IS DISTINCT FROM s.index, id LIMIT 1;
        IF s.anchor IS NULL OR NOT s.valid AND known.id IS NULL THEN
            PERFORM zoneproof.refuse(format('%s must compare the shard key %I of %s for equality', s.index::regclass, t.key_name, t.name), CASE WHEN s.anchor IS NULL
                THEN 'Without the key, only a plain table''s unique index can be kept, if it is not deferrable and compares plain columns. See docs/constraints.md.'
                ELSE 'It is invalid, so drop it first.' END);
        ELSIF known.id IS NULL THEN
            INSERT INTO zoneproof.global_indexes (id, relid, attnum, ready, declared) SELECT coalesce(max(id), 0) + 1, t.relid, s.anchor, true, false FROM zoneproof.global_indexes
            ON CONFLICT (relid, attnum) DO UPDATE SET ready = true, async = false, filled = false RETURNING id INTO anchored;
            INSERT INTO zoneproof.uniques (id, relid, columns, predicate, anchor, indexid)
            SELECT greatest(max(id), above) + 1, t.relid, s.columns, s.predicate, anchored, s.index FROM zoneproof.uniques RETURNING id INTO registered;
            PERFORM zoneproof.report_constraint('u', registered);
        ELSIF s.valid AND NOT zoneproof.is_valid_index(known.indexid) THEN
            UPDATE zoneproof.uniques SET indexid = s.index, dropped = false WHERE id = known.id;
            -- Unless it is only rebuilt, it follows one that may have let duplicates in since its drop began.
            PERFORM zoneproof.report_constraint('u', known.id) FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND objid = s.index AND NOT known.retyped AND zoneproof.is_own(xmin) LIMIT 1;
        END IF;
    END LOOP;
    UPDATE zoneproof.uniques SET retyped = false, dropped = NOT zoneproof.is_valid_index(indexid) WHERE relid = t.relid AND retyped;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.register_uniques FROM PUBLIC;

-- In the JSON form of catalog.Unique.
CREATE OR REPLACE FUNCTION zoneproof.describe_uniques(relation oid) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT jsonb_agg(jsonb_build_object('id', id, 'partial', predicate <> '',
        'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = relid AND attnum = ANY (columns) ORDER BY 1),
        'constraints', ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = relid AND contype IN ('p', 'u') AND conindid = ANY (indexes) ORDER BY 1)) ORDER BY id)
        FROM zoneproof.unique_indexes WHERE relid = relation);
END $$;

-- The hooks for an event that may break a constraint, for one that may mend it, and for an update of some columns, which may do both.
-- A trigger before an update may change any.
CREATE OR REPLACE FUNCTION zoneproof.spanning_hooks(relation oid, events text[], roles text[], columns smallint[]) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE ROWS 4 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    names constant name[] := (SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (columns)
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgtype & 19 = 19 AND NOT zoneproof.bounds_rows(tgfoid)));
BEGIN
    RETURN QUERY SELECT unnest(ARRAY[jsonb_build_object('on', event, 'spans', role), jsonb_build_object('on', 'u', 'spans', role, 'columns', names)])
    FROM unnest(events, roles) AS listed (event, role);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.unique_hooks(relation oid) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM zoneproof.uniques WHERE relid = relation) THEN
        RETURN QUERY SELECT zoneproof.spanning_hooks(relation, '{i,d}', '{stores,frees}', watched) FROM zoneproof.unique_indexes WHERE relid = relation;
    END IF;
END $$;
