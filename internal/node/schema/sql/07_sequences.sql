-- No two shards hand out the same value of a sequence. One that feeds a sharded
-- table is interleaved: of N shards, each takes every Nth value. Any other is
-- kept exhausted everywhere but on shard 0.

CREATE OR REPLACE VIEW zoneproof.sequences AS
SELECT r.relid, r.name, r.relowner, s.seqstart, s.seqincrement, s.seqcycle,
    pg_sequence_last_value(r.relid) AS last,
    CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END AS final,
    CASE WHEN s.seqincrement > 0 THEN s.seqmin ELSE s.seqmax END AS origin,
    i.start, i.increment,
    r.relid IN (
        SELECT d.objid FROM pg_depend d -- an identity column
        JOIN zoneproof.placements p ON d.refclassid = 'pg_class'::regclass AND p.relid = d.refobjid
        WHERE d.classid = 'pg_class'::regclass AND d.deptype = 'i' AND p.key IS NOT NULL
        UNION ALL
        SELECT d.refobjid FROM pg_depend d -- a default
        JOIN pg_attrdef a ON d.classid = 'pg_attrdef'::regclass AND a.oid = d.objid
        JOIN zoneproof.placements p ON p.relid = a.adrelid
        WHERE d.refclassid = 'pg_class'::regclass AND p.key IS NOT NULL) AS feeds_sharded
FROM zoneproof.relations r
JOIN pg_sequence s ON s.seqrelid = r.relid
LEFT JOIN zoneproof.interleaved i USING (relid)
WHERE NOT r.trusted;

CREATE OR REPLACE FUNCTION zoneproof.interleave(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    start bigint := s.seqstart + s.seqincrement * zoneproof.this_shard();
    increment bigint := s.seqincrement * zoneproof.shard_count();
BEGIN
    IF NOT pg_has_role(session_user, s.relowner, 'SET') THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of sequence %s', s.name);
    END IF;
    IF s.seqcycle OR s.last <> s.final OR (s.last = s.final AND zoneproof.this_shard() = 0) THEN
        PERFORM zoneproof.refuse(format('sequence %s cannot feed a sharded table, since it cycles or has been used', s.name),
            'Use a new sequence or ALTER SEQUENCE RESTART, or a default of uuidv7().');
    END IF;
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s START %s RESTART', s.name, increment, start);
    INSERT INTO zoneproof.interleaved VALUES (s.relid, start, increment);
END $$;

-- setval would reach one shard alone. It needs UPDATE, which nextval doesn't.
CREATE OR REPLACE FUNCTION zoneproof.forbid_setval(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    grantees text;
BEGIN
    SELECT string_agg(CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, ', ') INTO grantees
    FROM pg_class, aclexplode(coalesce(relacl, acldefault('s', relowner)))
    WHERE oid = s.relid AND privilege_type = 'UPDATE';
    IF grantees IS NOT NULL THEN
        EXECUTE format('REVOKE UPDATE ON SEQUENCE %s FROM %s CASCADE', s.name, grantees);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.verify_interleaved(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF s.seqcycle OR (s.seqstart, s.seqincrement) <> (s.start, s.increment)
        OR ((pg_get_sequence_data(s.relid)).last_value::numeric - s.start) % s.increment <> 0
    THEN
        PERFORM zoneproof.refuse(format('sequence %s is interleaved among the shards, and must stay so', s.name),
            'Create a new sequence, and make it the column''s default.');
    END IF;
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

CREATE OR REPLACE FUNCTION zoneproof.place_sequences() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s zoneproof.sequences;
BEGIN
    DELETE FROM zoneproof.interleaved WHERE relid NOT IN (SELECT seqrelid FROM pg_sequence);
    FOR s IN SELECT * FROM zoneproof.sequences WHERE zoneproof.shard_count() > 1 LOOP
        IF s.start IS NOT NULL THEN
            PERFORM zoneproof.verify_interleaved(s);
            PERFORM zoneproof.forbid_setval(s);
        ELSIF s.feeds_sharded THEN
            PERFORM zoneproof.interleave(s);
            PERFORM zoneproof.forbid_setval(s);
        ELSIF zoneproof.this_shard() <> 0 THEN
            PERFORM zoneproof.exhaust(s);
        END IF;
    END LOOP;
END $$;

-- setval for every shard, each of which goes on with its own values. Routers call it.
CREATE OR REPLACE FUNCTION zoneproof.setval(sequence regclass, value bigint, called boolean) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s zoneproof.sequences;
    steps numeric;
BEGIN
    SELECT * INTO s FROM zoneproof.sequences WHERE relid = sequence;
    IF NOT FOUND THEN
        RAISE wrong_object_type USING MESSAGE = format('%s is not a sequence', sequence);
    ELSIF NOT (has_sequence_privilege(session_user, sequence, 'UPDATE') OR pg_has_role(session_user, s.relowner, 'USAGE')) THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for sequence %s', s.name);
    ELSIF s.start IS NULL THEN
        RETURN CASE WHEN zoneproof.this_shard() = 0 THEN pg_catalog.setval(sequence, value, called) ELSE value END;
    ELSIF value NOT BETWEEN SYMMETRIC s.origin AND s.final THEN
        RAISE numeric_value_out_of_range USING MESSAGE = format('setval: value %s is out of bounds for sequence %s', value, s.name);
    END IF;
    -- The last of this shard's values that counts as used, or else the first that doesn't.
    steps := (value::numeric(40, 20) - s.start) / s.increment;
    steps := CASE WHEN called THEN floor(steps) ELSE ceil(steps) END;
    IF s.start + steps * s.increment NOT BETWEEN SYMMETRIC s.origin AND s.final THEN
        steps := steps + CASE WHEN called THEN 1 ELSE -1 END;
        called := NOT called;
    END IF;
    PERFORM pg_catalog.setval(sequence, (s.start + steps * s.increment)::bigint, called);
    RETURN value;
END $$;

-- The next value of an identity column, which needs no privilege on its sequence.
CREATE OR REPLACE FUNCTION zoneproof.next_identity("table" regclass, "column" text) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT has_any_column_privilege(session_user, "table", 'INSERT')
        OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = "table" AND attname = "column" AND attidentity <> '')
    THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for table %s', "table");
    END IF;
    RETURN nextval(pg_get_serial_sequence(coalesce(pg_partition_root("table"), "table")::text, "column"));
END $$;
