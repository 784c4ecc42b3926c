-- Shards tables that have rows. In the transaction of shard_table, a router calls:
--
--   survey_table     on shard 0, which locks and mutes the tables that go together
--   shard_tables     everywhere, which on shard 0 also deletes the rows that leave, into a cursor
--   fetch_leaving    on shard 0, and store_arrivals on the others, until that cursor is empty
--   finish_sharding  everywhere
--
-- A muted table fires no trigger of a user or a foreign key, and gives the change stream no rows.
-- Whatever touches rows runs as their table's owner (rule 18).

CREATE OR REPLACE FUNCTION zoneproof.most_bytes_to_shard() RETURNS bigint RETURN 1024 * 1024 * 1024;

CREATE OR REPLACE FUNCTION zoneproof.family_of(relation oid) RETURNS SETOF oid
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE family (member) AS (SELECT relation UNION SELECT child FROM family, zoneproof.children_of(member) AS child) TABLE family;
END $$;

-- The key of each table that foreign keys join to one, on its key, by the table's name.
CREATE OR REPLACE FUNCTION zoneproof.keys_alike(target regclass, key_column name) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    keys jsonb := '{}';
    t record;
BEGIN
    FOR t IN
        WITH RECURSIVE pairs AS (
            SELECT ARRAY[coalesce(pg_partition_root(conrelid), conrelid), coalesce(pg_partition_root(confrelid), confrelid)] AS ends,
                ARRAY[own.attname, other.attname] AS columns
            FROM pg_constraint, unnest(conkey, confkey) AS pair (one, two), pg_attribute own, pg_attribute other
            WHERE contype = 'f' AND (own.attrelid, own.attnum, other.attrelid, other.attnum) = (conrelid, one, confrelid, two)
                AND confrelid IN (SELECT relid FROM zoneproof.placements WHERE key IS NULL AND NOT copied)
        ), reached (relation, key) AS (
            SELECT target, key_column COLLATE "C"
            UNION SELECT ends[3 - n], columns[3 - n] FROM reached, pairs, generate_series(1, 2) AS n WHERE (ends[n], columns[n]) = (relation, key))
        SELECT relation, min(key::text) AS key, max(key::text) AS rival FROM reached GROUP BY relation
    LOOP
        PERFORM zoneproof.table_to_place(t.relation, t.key);
        PERFORM zoneproof.refuse(format('foreign keys would need %s to be sharded by both %I and %I', t.relation, t.key, t.rival),
            'Drop one of those foreign keys first.') WHERE t.key <> t.rival;
        keys := keys || jsonb_build_object(t.relation::text, t.key);
    END LOOP;
    RETURN keys;
END $$;

-- ALTER TABLE would evaluate a partition key with privilege. Any update of pg_class has a table's triggers read again.
CREATE OR REPLACE FUNCTION zoneproof.mute_table(target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    member oid;
BEGIN
    PERFORM zoneproof.require_direct_call();
    SET CONSTRAINTS zoneproof.require_unmuted DEFERRED; -- the client may have made all immediate
    FOR member IN SELECT zoneproof.family_of(target) WHERE zoneproof.shard_count() > 1 EXCEPT SELECT relid FROM zoneproof.muted LOOP
        CONTINUE WHEN (SELECT key IS NOT NULL OR copied FROM zoneproof.table_to_place(member, NULL));
        WITH disabled AS (
            UPDATE pg_trigger t SET tgenabled = 'D' FROM pg_proc f
            WHERE tgrelid = member AND f.oid = tgfoid AND pronamespace <> 'zoneproof'::regnamespace AND NOT (tgisinternal AND proname = 'unique_key_recheck')
            RETURNING t.oid, old.tgenabled)
        INSERT INTO zoneproof.muted SELECT member, (SELECT coalesce(jsonb_object_agg(oid, tgenabled), '{}') FROM disabled);
        UPDATE pg_class SET relhastriggers = relhastriggers WHERE oid = member;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.require_unmuted() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse(format('the rows of %s have not all been moved', relid::regclass), 'Call zoneproof.shard_table as a statement of its own.')
    FROM zoneproof.muted;
    RETURN NULL;
END $$;

-- Null for a table that is placed already.
CREATE OR REPLACE FUNCTION zoneproof.stored_bytes(target regclass, key_column text) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT (SELECT coalesce(sum(pg_table_size(leaf)), 0) FROM unnest(zoneproof.leaves_of(target)) AS leaf WHERE pg_relation_size(leaf) > 0)
        FROM zoneproof.table_to_place(target, key_column) WHERE key IS NULL AND NOT copied);
END $$;

-- Returns what keys_alike does, or null if shard_table has no rows to move.
CREATE OR REPLACE FUNCTION zoneproof.survey_table("table" regclass, "column" text) RETURNS jsonb
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keys jsonb;
    bytes bigint := 0;
    t record;
BEGIN
    IF zoneproof.stored_bytes("table", "column") IS NULL THEN
        RETURN NULL;
    END IF;
    EXECUTE format('LOCK %s', "table");
    IF NOT zoneproof.has_rows("table") THEN
        RETURN NULL;
    ELSIF current_setting('transaction_isolation') <> 'read committed' THEN
        PERFORM zoneproof.refuse('shard_table could miss rows under this isolation level', 'Use READ COMMITTED.');
    END IF;
    keys := zoneproof.keys_alike("table", "column");
    FOR t IN SELECT key::regclass AS relation, value AS key_column FROM jsonb_each_text(keys) LOOP
        EXECUTE format('LOCK %s', t.relation);
        PERFORM zoneproof.refuse(message, 'Or shard the table while it is empty.') FROM zoneproof.nested_oid_obstacles(t.relation) AS message
        WHERE zoneproof.shard_count() > 1 AND zoneproof.has_rows(t.relation);
        bytes := bytes + zoneproof.stored_bytes(t.relation, t.key_column);
        PERFORM zoneproof.mute_table(t.relation);
        IF t.relation <> "table" THEN
            RAISE NOTICE 'also sharding % by %, since foreign keys join it to %', t.relation, quote_ident(t.key_column), "table";
        END IF;
    END LOOP;
    IF bytes > zoneproof.most_bytes_to_shard() AND zoneproof.shard_count() > 1 THEN
        RAISE program_limit_exceeded USING
            MESSAGE = format('shard_table moves tables of up to %s, and these take %s', pg_size_pretty(zoneproof.most_bytes_to_shard()), pg_size_pretty(bytes)),
            HINT = 'Shard a new table, and pipe COPY TO STDOUT into its COPY FROM STDIN. Or give zoneproof dump''s output to zoneproof load --shard, in a new cluster.';
    END IF;
    RETURN keys;
END $$;

-- A sequence can be interleaved only at its start. This takes those there that are about to be, and returns where they stood.
CREATE OR REPLACE FUNCTION zoneproof.rewind_sequences() RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s zoneproof.sequences;
    stood jsonb := '{}';
BEGIN
    PERFORM zoneproof.require_permit(''), zoneproof.require_direct_call();
    FOR s IN
        SELECT * FROM zoneproof.sequences
        WHERE start IS NULL AND feeds_sharded AND NOT numbers_keys AND pg_has_role(zoneproof.client_role(), relowner, 'SET') AND zoneproof.shard_count() > 1
    LOOP
        EXECUTE format('ALTER SEQUENCE %s CACHE 1', s.name); -- for its lock
        stood := stood || jsonb_build_object(s.name, pg_get_sequence_data(s.relid));
        EXECUTE format('ALTER SEQUENCE %s RESTART', s.name);
    END LOOP;
    RETURN stood;
END $$;

-- Runs a statement that returns a value for each row that it deletes from a muted table, or stores there. Nothing else may be written.
CREATE OR REPLACE FUNCTION zoneproof.move_rows(target regclass, statement text, arguments text[] DEFAULT NULL, path text DEFAULT NULL) RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    role oid;
    lifted oid[];
    before numeric;
    moved bigint;
BEGIN
    PERFORM zoneproof.owner_for_client(target, target IN (SELECT relid FROM zoneproof.muted));
    role := zoneproof.owner_of_family(target);
    lifted := zoneproof.force_policies(ARRAY[target], false);
    before := (SELECT moving + others FROM zoneproof.count_writes());
    RETURN QUERY SELECT * FROM zoneproof.act_as(role, statement, arguments, path);
    GET DIAGNOSTICS moved = ROW_COUNT;
    PERFORM zoneproof.refuse(format('moving the rows of %s would write other rows too', target), 'Keep the functions of its checks, domains, indexes and generated columns from writing.')
    FROM zoneproof.count_writes() WHERE moving + others <> before + moved;
    PERFORM zoneproof.force_policies(lifted, true);
END $$;

-- Its first row is empty, so that a cursor can run it and lose none.
CREATE OR REPLACE FUNCTION zoneproof.delete_leaving(keys jsonb) RETURNS TABLE (entrance text, hash text, whole text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    target regclass;
    deletion text;
    inexact constant oid[] := ARRAY(TABLE zoneproof.inexact_types);
BEGIN
    RETURN NEXT;
    FOR target, deletion IN -- a hash partition may be another on another shard, so rows enter by the root
        SELECT oid, format('DELETE FROM %s %s AS t WHERE NOT zoneproof.is_own_hash(zoneproof.hash(t.%I))
            RETURNING concat(encode(substr(zoneproof.hash(t.%3$I), 1, 8), ''hex''), %4$s, zoneproof.spell(ROW(%5$s)))',
            CASE relkind WHEN 'r' THEN 'ONLY' END, oid::regclass, value, coalesce(zoneproof.legend_of(oid), 'NULL'), zoneproof.fields_of(oid, inexact))
        FROM jsonb_each_text(keys), zoneproof.family_of(key::regclass) AS member JOIN pg_class ON oid = member
        WHERE NOT relispartition AND oid IN (SELECT relid FROM zoneproof.muted)
    LOOP
        RETURN QUERY SELECT target::text, left(gone, 16), substr(gone, 17) FROM zoneproof.move_rows(target, deletion) AS gone;
    END LOOP;
END $$;

-- On shard 0 it returns what rewind_sequences does.
CREATE OR REPLACE FUNCTION zoneproof.shard_tables(keys jsonb) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    leaving refcursor := 'zoneproof leaving';
    stood jsonb;
BEGIN
    PERFORM zoneproof.mute_table(key::regclass) FROM jsonb_each_text(keys);
    PERFORM zoneproof.assign_key(key::regclass, value) FROM jsonb_each_text(keys);
    IF zoneproof.this_shard() = 0 THEN
        stood := zoneproof.rewind_sequences();
        -- Repairs run users' code, which could fetch any cursor's rows but for one that is running.
        OPEN leaving NO SCROLL FOR SELECT * FROM zoneproof.delete_leaving(CASE WHEN zoneproof.shard_count() > 1 THEN keys END)
            WHERE CASE WHEN entrance IS NULL THEN zoneproof.repair_tables() IS NOT NULL ELSE true END;
        MOVE leaving;
    ELSE
        PERFORM zoneproof.repair_tables();
    END IF;
    RETURN stood;
END $$;

-- Returns a few megabytes of rows, and in the end none.
CREATE OR REPLACE FUNCTION zoneproof.fetch_leaving() RETURNS TABLE (entrance text, hash text, whole text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    leaving refcursor := 'zoneproof leaving';
    mb constant integer := 1024 * 1024;
    bytes integer := 0;
BEGIN
    WHILE bytes < 4 * mb LOOP
        FETCH leaving INTO entrance, hash, whole;
        EXIT WHEN NOT FOUND;
        IF octet_length(whole) > 24 * mb THEN
            RAISE program_limit_exceeded USING MESSAGE = format('a row of %s takes over 24 MB as text, which is too large for shard_table to move', entrance),
                HINT = 'Shard a new table, and pipe COPY TO STDOUT into its COPY FROM STDIN.';
        END IF;
        bytes := bytes + octet_length(whole) + octet_length(entrance) + octet_length(hash);
        RETURN NEXT;
    END LOOP;
    IF bytes = 0 THEN
        CLOSE leaving;
    END IF;
END $$;

-- Its rows' checks may need the client's search_path. A generated column keeps its value, which an earlier function may have computed.
CREATE OR REPLACE FUNCTION zoneproof.store_arrivals(target regclass, wholes text[], path text DEFAULT current_setting('search_path')) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET array_nulls = on SET xmloption = content AS $$
DECLARE
    inexact constant oid[] := ARRAY(TABLE zoneproof.inexact_types);
    line constant text := format('zoneproof.spell(ROW(%s))', zoneproof.fields_of(target, inexact));
    role oid;
    relations oid[];
    numbers smallint[];
    stored text[];
BEGIN
    PERFORM zoneproof.owner_for_client(target, target IN (SELECT relid FROM zoneproof.muted));
    IF zoneproof.legend_of(target) IS NOT NULL THEN
        role := zoneproof.owner_of_family(target);
        wholes := ARRAY(SELECT zoneproof.read_as(role,
            format('SELECT %s FROM pg_catalog.unnest($1) AS sent (line), zoneproof.read_line(sent.line, NULL::%s) AS t', line, target), wholes, path));
    END IF;
    WITH plain AS (
        UPDATE pg_attribute SET attgenerated = '' WHERE attrelid = ANY (ARRAY(SELECT zoneproof.family_of(target))) AND attgenerated = 's' AND atttypid <> ALL (inexact)
        RETURNING attrelid, attnum)
    SELECT array_agg(attrelid), array_agg(attnum) INTO relations, numbers FROM plain;
    stored := ARRAY(SELECT zoneproof.move_rows(target, zoneproof.insertion_of(target) || ' RETURNING ' || line, wholes, path));
    UPDATE pg_attribute SET attgenerated = 's' FROM unnest(relations, numbers) AS plain (relation, number) WHERE attrelid = relation AND attnum = number;
    PERFORM zoneproof.refuse(format('shard_table would change a row of %s from %s to %s', target, left(sent, 200), left(kept, 200)), 'Update that row first.')
    FROM unnest(wholes, stored) AS pair (sent, kept) WHERE sent IS DISTINCT FROM kept;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.insertion_of(target regclass) RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT format('INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM pg_catalog.unnest($1::%1$s[])', target, string_agg(quote_ident(attname), ', '))
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated = '');

CREATE OR REPLACE FUNCTION zoneproof.finish_sharding(stood jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    m zoneproof.muted;
BEGIN
    PERFORM zoneproof.require_permit(''), zoneproof.require_direct_call();
    FOR m IN DELETE FROM zoneproof.muted RETURNING * LOOP
        UPDATE pg_trigger SET tgenabled = value::"char" FROM jsonb_each_text(m.triggers) WHERE oid = key::oid;
        UPDATE pg_class SET relhastriggers = relhastriggers WHERE oid = m.relid;
        PERFORM zoneproof.touch('pg_class', m.relid);
    END LOOP;
    PERFORM zoneproof.setval(key::regclass, (value ->> 'last_value')::bigint, (value ->> 'is_called')::boolean) FROM jsonb_each(stood);
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.require_unmuted, zoneproof.move_rows FROM PUBLIC;
