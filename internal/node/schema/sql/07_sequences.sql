-- No two shards hand out the same value of a sequence. One that feeds a sharded
-- table is interleaved: of N shards, each takes every Nth value. Any other is
-- kept exhausted everywhere but on shard 0.
--
-- Routers draw keys on shard 0, which would get only one Nth of an interleaved range.
-- So a sequence that feeds only keys stays there, if it belongs to its column or its
-- range is narrow. A wide one that stands alone may yet be shared with other columns.

CREATE OR REPLACE VIEW zoneproof.sequences AS
SELECT r.relid, r.name, r.relowner, s.seqstart, s.seqincrement, s.seqcycle,
    pg_sequence_last_value(r.relid) AS last,
    CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END AS final,
    CASE WHEN s.seqincrement > 0 THEN s.seqmin ELSE s.seqmax END AS origin,
    i.start, i.increment,
    u.sequence IS NOT NULL AS feeds_sharded,
    u.only_keys AND (s.seqmax::numeric - s.seqmin < 2 ^ 62 OR EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = r.relid AND deptype IN ('a', 'i'))) AS numbers_keys
FROM zoneproof.relations r
JOIN pg_sequence s ON s.seqrelid = r.relid
LEFT JOIN zoneproof.interleaved i USING (relid)
LEFT JOIN (
    SELECT sequence, bool_and(attnum = key) AS only_keys
    FROM zoneproof.sequence_uses JOIN zoneproof.placements USING (relid) WHERE key IS NOT NULL GROUP BY sequence
) u ON u.sequence = r.relid
WHERE NOT r.trusted;

CREATE OR REPLACE FUNCTION zoneproof.interleave(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    start bigint := s.seqstart + s.seqincrement * zoneproof.this_shard();
    increment bigint := s.seqincrement * zoneproof.shard_count();
BEGIN
    IF NOT pg_has_role(zoneproof.client_role(), s.relowner, 'SET') THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of sequence %s', s.name);
    END IF;
    -- Only shard 0 knows where the sequence stands, and the others begin from its START.
    IF s.seqcycle OR s.last <> s.final OR zoneproof.this_shard() = 0 AND NOT zoneproof.repeats_lost_ddl()
        AND (SELECT is_called OR last_value <> s.seqstart FROM pg_get_sequence_data(s.relid))
    THEN
        PERFORM zoneproof.refuse(format('sequence %s cannot feed a sharded table, since it cycles or has been used or moved', s.name),
            format('First run ALTER SEQUENCE %s NO CYCLE START WITH n RESTART, where n is the next value that it should give.', s.name));
    END IF;
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s START %s RESTART', s.name, increment, start);
    INSERT INTO zoneproof.interleaved (relid, start, increment, since) SELECT s.relid, start, increment, version FROM zoneproof.ddl;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.declared_increment(sequence oid, increment bigint) RETURNS bigint
STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN increment / CASE WHEN EXISTS (SELECT FROM zoneproof.interleaved WHERE relid = sequence) THEN zoneproof.shard_count() ELSE 1 END;

-- setval would reach one shard alone. It needs UPDATE, for which nextval takes USAGE too.
CREATE OR REPLACE FUNCTION zoneproof.forbid_setval(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE pg_class SET relacl = ARRAY( -- each grantor and grantee stays, and so do the dependencies on them
        SELECT regexp_replace(item::text, '^((?:"(?:[^"]|"")*"|[^"=]*)=(?:r[*]?)?)w', E'\\1U')::aclitem FROM unnest(coalesce(relacl, acldefault('s', relowner))) AS item)
    WHERE oid = s.relid AND EXISTS (SELECT FROM aclexplode(coalesce(relacl, acldefault('s', relowner))) WHERE privilege_type = 'UPDATE');
END $$;

CREATE OR REPLACE FUNCTION zoneproof.verify_interleaved(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF s.seqcycle OR (s.seqstart, s.seqincrement) <> (s.start, s.increment) THEN
        PERFORM zoneproof.refuse(format('sequence %s is interleaved among the shards, and must stay so', s.name),
            'Create a new sequence, and make it the column''s default.');
    END IF;
    -- RESTART WITH gives every shard the same value, and each goes on to its own.
    PERFORM zoneproof.setval(s.relid, last_value, is_called) FROM pg_get_sequence_data(s.relid)
    WHERE (last_value::numeric - s.start) % s.increment <> 0;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.exhaust(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF s.seqcycle THEN
        EXECUTE format('ALTER SEQUENCE %s NO CYCLE', s.name);
    END IF;
    IF s.last IS DISTINCT FROM s.final THEN
        PERFORM setval(s.relid, s.final);
    END IF;
END $$;

-- Release 0.1.0 interleaved the sequences of keys too. No shard knows how far the others
-- have got, so it takes the owner's INCREMENT and RESTART to bring one back to shard 0.
CREATE OR REPLACE FUNCTION zoneproof.gather(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.forget_interleaved(s.relid);
    EXECUTE format('GRANT UPDATE ON SEQUENCE %s TO %s', s.name, s.relowner::regrole);
    PERFORM zoneproof.exhaust(s) WHERE zoneproof.this_shard() <> 0;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.gather FROM PUBLIC;

-- PostgreSQL refuses a range that leaves out a sequence's last value, as nearly any
-- leaves out an exhausted one's. So this comes before a statement that may alter it,
-- and moves it to the start that it is about to have. end_ddl exhausts it again.
-- The statement's text is only a hint: a sequence that it doesn't alter comes to no harm.
CREATE OR REPLACE FUNCTION zoneproof.revive_sequences(tag text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text := replace(lower(current_query()), '""', '"');
    start numeric := substring(statement FROM '\mstart\s+(?:with\s+)?(-?[0-9]+)');
    source oid;
    revival text;
BEGIN
    PERFORM zoneproof.require_permit('');
    IF tag <> 'ALTER SEQUENCE' AND (statement !~ '\m(maxvalue|minvalue|type)\M' OR statement ~ 'nextval') THEN
        RETURN;
    END IF;
    FOR source, revival IN
        SELECT r.relid, format('ALTER SEQUENCE %s RESTART %s', r.name, least(greatest(coalesce(start, seqstart), seqmin), seqmax))
        FROM zoneproof.relations r JOIN pg_sequence ON seqrelid = r.relid
        WHERE zoneproof.this_shard() <> 0 AND pg_has_role(zoneproof.client_role(), r.relowner, 'USAGE')
            AND r.relid NOT IN (SELECT relid FROM zoneproof.interleaved)
            AND CASE tag WHEN 'ALTER SEQUENCE' THEN strpos(statement, lower(r.relname)) > 0 ELSE r.relid IN (
                SELECT sequence FROM pg_class t, zoneproof.sequences_of(t.oid) WHERE t.oid >= 16384 AND strpos(statement, lower(t.relname)) > 0) END
    LOOP
        EXECUTE revival;
        PERFORM zoneproof.touch('pg_class', source);
    END LOOP;
END $$;

-- A backend would drop its cached values between two clients. Unlike ALTER SEQUENCE,
-- this waits for no transaction that has drawn from one.
CREATE OR REPLACE FUNCTION zoneproof.uncache_sequences() RETURNS void
LANGUAGE sql BEGIN ATOMIC
    UPDATE pg_sequence SET seqcache = 1 WHERE seqcache <> 1;
END;
REVOKE EXECUTE ON FUNCTION zoneproof.uncache_sequences FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.place_sequences() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    source oid;
    cached bigint;
    s zoneproof.sequences;
    any_interleaved boolean;
BEGIN
    FOR source, cached IN SELECT id, (SELECT seqcache FROM pg_sequence WHERE seqrelid = id) FROM zoneproof.touched_in('pg_class') AS id ORDER BY id LOOP
        IF cached IS NULL THEN
            PERFORM zoneproof.forget_interleaved(relid) FROM zoneproof.interleaved WHERE relid = source;
        ELSIF cached <> 1 THEN
            PERFORM zoneproof.uncache_sequences();
        END IF;
        CONTINUE WHEN cached IS NULL OR zoneproof.shard_count() = 1;
        SELECT * INTO s FROM zoneproof.sequences WHERE relid = source;
        CONTINUE WHEN NOT FOUND;
        any_interleaved := any_interleaved OR s.start IS NOT NULL OR s.feeds_sharded AND NOT s.numbers_keys;
        IF s.numbers_keys AND s.seqincrement <> s.increment AND s.last IS NULL THEN
            PERFORM zoneproof.gather(s), zoneproof.touch('pg_class', source);
        ELSIF s.start IS NOT NULL THEN
            PERFORM zoneproof.verify_interleaved(s) WHERE NOT zoneproof.awaits_second(); -- which would set it under those who still draw
            PERFORM zoneproof.forbid_setval(s);
        ELSIF s.feeds_sharded AND NOT s.numbers_keys THEN
            PERFORM zoneproof.interleave(s), zoneproof.touch('pg_class', source);
            PERFORM zoneproof.forbid_setval(s);
        ELSIF zoneproof.this_shard() <> 0 THEN
            PERFORM zoneproof.exhaust(s);
        END IF;
    END LOOP;
    PERFORM zoneproof.note_restarts() WHERE any_interleaved;
END $$;

-- The functions below act for the session's user. Users' code may be running as another
-- role, which a function with privilege cannot see, so only a statement may call them.
CREATE OR REPLACE FUNCTION zoneproof.require_direct_call() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse_code(but_blocks => false);
END $$;

-- setval for every shard, each of which goes on with its own values. Routers call it, and give all shards one time.
CREATE OR REPLACE FUNCTION zoneproof.setval(sequence regclass, value bigint, called boolean, "at" timestamptz) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s zoneproof.sequences;
    steps numeric;
BEGIN
    PERFORM zoneproof.require_direct_call();
    SELECT * INTO s FROM zoneproof.sequences WHERE relid = sequence;
    IF NOT FOUND THEN
        RAISE wrong_object_type USING MESSAGE = format('%s is not a sequence', sequence);
    ELSIF NOT (has_sequence_privilege(zoneproof.client_role(), sequence, 'UPDATE') OR pg_has_role(zoneproof.client_role(), s.relowner, 'USAGE')) THEN
        -- Whether it was granted UPDATE is lost: see forbid_setval.
        PERFORM zoneproof.refuse(format('only its owner can set the sequence %s, which is interleaved among the shards', s.name), 'Call setval as that role.')
        WHERE s.start IS NOT NULL AND has_sequence_privilege(zoneproof.client_role(), sequence, 'USAGE');
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for sequence %s', s.name);
    ELSIF s.start IS NULL THEN
        RETURN CASE WHEN zoneproof.this_shard() = 0 THEN pg_catalog.setval(sequence, value, called) ELSE value END;
    ELSIF value NOT BETWEEN SYMMETRIC s.origin AND s.final THEN
        RAISE numeric_value_out_of_range USING MESSAGE = format('setval: value %s is out of bounds for sequence %s', value, s.name);
    END IF;
    -- The last of this shard's values that counts as used, or else the first that doesn't.
    -- None may follow within the declared increment, since a client may take each value for a block of so many.
    steps := ceil((value::numeric(40, 20) + called::integer * zoneproof.declared_increment(sequence, s.increment) - s.start) / s.increment);
    IF called THEN
        steps := least(steps - 1, floor((s.final::numeric(40, 20) - s.start) / s.increment));
    END IF;
    IF s.start + steps * s.increment NOT BETWEEN SYMMETRIC s.origin AND s.final THEN
        steps := steps + CASE WHEN called THEN 1 ELSE -1 END;
        called := NOT called;
    END IF;
    PERFORM zoneproof.set_part(sequence, (s.start + steps * s.increment)::bigint, called, "at");
    RETURN value;
END $$;

-- A RESTART gives no time, nor does a router during an upgrade from 0.2.0.
CREATE OR REPLACE FUNCTION zoneproof.setval(sequence regclass, value bigint, called boolean) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN zoneproof.setval(sequence, value, called, 'epoch');
END $$;

-- The next value of an identity column, which needs no privilege on its sequence.
CREATE OR REPLACE FUNCTION zoneproof.next_identity("table" regclass, "column" text) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.require_direct_call();
    IF NOT has_any_column_privilege(zoneproof.client_role(), "table", 'INSERT')
        OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = "table" AND attname = "column" AND attidentity <> '')
    THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for table %s', "table");
    END IF;
    RETURN nextval(pg_get_serial_sequence(coalesce(pg_partition_root("table"), "table")::text, "column"));
END $$;
