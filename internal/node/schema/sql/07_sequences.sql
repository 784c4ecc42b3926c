-- No two shards hand out the same value of a sequence. One that feeds a sharded
-- table is interleaved: of N shards, each takes every Nth value. Any other is
-- kept exhausted everywhere but on shard 0.

CREATE VIEW zoneproof.sequences AS
SELECT r.relid, r.name, r.relowner, s.seqstart, s.seqincrement, s.seqcycle,
    pg_sequence_last_value(r.relid) AS last,
    CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END AS final,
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

CREATE FUNCTION zoneproof.interleave(s zoneproof.sequences) RETURNS void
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
CREATE FUNCTION zoneproof.forbid_setval(s zoneproof.sequences) RETURNS void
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

CREATE FUNCTION zoneproof.verify_interleaved(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF s.seqcycle OR (s.seqstart, s.seqincrement) <> (s.start, s.increment)
        OR ((pg_get_sequence_data(s.relid)).last_value::numeric - s.start) % s.increment <> 0
    THEN
        PERFORM zoneproof.refuse(format('sequence %s is interleaved among the shards, and must stay so', s.name),
            'Create a new sequence, and make it the column''s default.');
    END IF;
END $$;

CREATE FUNCTION zoneproof.exhaust(s zoneproof.sequences) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF s.seqcycle THEN
        EXECUTE format('ALTER SEQUENCE %s NO CYCLE', s.name);
    END IF;
    IF s.last IS DISTINCT FROM s.final THEN
        PERFORM setval(s.relid, s.final);
    END IF;
END $$;

CREATE FUNCTION zoneproof.place_sequences() RETURNS void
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
