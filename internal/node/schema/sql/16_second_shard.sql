-- A lone shard lacks the guards that several need, so the first join adds them (journal/decisions/second-shard.md).

-- True on shard 0 from its admit_shard until deal_sequences.
CREATE OR REPLACE FUNCTION zoneproof.awaits_second() RETURNS boolean STABLE
RETURN zoneproof.this_shard() = 0 AND cardinality(zoneproof.range_starts()) = 1 AND NOT EXISTS (TABLE zoneproof.joins);

-- No plan records that it calls a built-in, or that it has folded shard_count inside another function. But PostgreSQL drops
-- every plan when a schema's row changes, and every domain's checks when a constraint's does. The first also changes
-- the outline, so the shard refuses whatever was routed by an earlier catalog.
CREATE OR REPLACE FUNCTION zoneproof.forget_being_alone() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.wrap_for_several();
    UPDATE pg_namespace SET nspname = nspname WHERE nspname = 'zoneproof';
    UPDATE pg_constraint SET conname = conname WHERE conname = 'cardinal_number_domain_check' AND oid < 16384;
END $$;

-- What only a lone shard lets DDL or a write make. Any other check of DDL holds there too, or concerns only the statement.
CREATE OR REPLACE VIEW zoneproof.second_shard_obstacles (message) AS
SELECT format('the sequence %s feeds a sharded table and cycles: run ALTER SEQUENCE %1$s NO CYCLE', name)
FROM zoneproof.sequences WHERE feeds_sharded AND NOT numbers_keys AND seqcycle
UNION ALL
SELECT format('the sequence %s feeds a sharded table, and has no room for a second shard''s values: widen it', name)
FROM zoneproof.sequences WHERE feeds_sharded AND NOT numbers_keys AND seqstart + 2.0 * seqincrement NOT BETWEEN SYMMETRIC origin AND final
UNION ALL
SELECT format('the aggregate %s has the built-in %s as a part: call that from a function of your own, and use that', aggfnoid::regprocedure, name)
FROM pg_aggregate JOIN zoneproof.wrapped w ON w.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn) WHERE aggfnoid >= 16384
UNION ALL
SELECT format('the default of %s.%I names its sequence as text, so only shard 0 could draw from it: write nextval(''name'') with no cast', relid::regclass, attname)
FROM zoneproof.placements p JOIN pg_attrdef ON adrelid = relid JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
WHERE key IS NOT NULL AND adbin::text ~ ':funcid 1574 [^{]*[{](?!CONST )'
    AND NOT EXISTS (SELECT FROM zoneproof.deparsed d WHERE d.relid = p.relid AND column_name = attname) -- a router evaluates those
UNION ALL
SELECT format('copies could not tell the rows of the reference table %s apart by their text: give it a primary key of a plain type', relid::regclass)
FROM zoneproof.placements JOIN pg_class c ON c.oid = relid WHERE CASE WHEN copied THEN zoneproof.prints_inexactly(reltype) AND zoneproof.exact_key(relid) IS NULL END;

-- The users' policies and views, for a router to judge. Each has a statement that would define it, or else a materialized view's query.
CREATE OR REPLACE FUNCTION zoneproof.stored_queries() RETURNS jsonb
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(jsonb_agg(found ORDER BY name), '[]') FROM (
        SELECT format('the policy %I on %s', polname, polrelid::regclass), false,
            concat(format('ALTER POLICY %I ON %s', polname, polrelid::regclass), ' USING (' || pg_get_expr(polqual, polrelid) || ')',
                ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
        FROM pg_policy JOIN zoneproof.placements ON relid = polrelid WHERE (key IS NOT NULL OR copied) AND concat(polqual, polwithcheck) ~ '[{]SUBLINK'
        UNION ALL
        SELECT format('the view %s', oid::regclass), false, format('CREATE VIEW %s AS %s', oid::regclass, pg_get_viewdef(oid))
        FROM pg_class JOIN zoneproof.relations ON relid = oid
        WHERE pg_class.relkind = 'v' AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relid AND ev_action::text ~ '[{]AGGREF')
        UNION ALL
        SELECT format('REFRESH MATERIALIZED VIEW %s', oid::regclass), true, pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'm'
    ) AS found (name, materialized, sql)
$$;

-- Follows raise_count. The end of the DDL then checks and lists every object as one of several shards would.
CREATE OR REPLACE FUNCTION zoneproof.admit_second(again boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
    PERFORM zoneproof.refuse(string_agg(message, E'\n' ORDER BY message), '') FROM zoneproof.second_shard_obstacles WHERE NOT again HAVING count(*) > 0;
    -- Each is interleaved among one shard as it stands, and is dealt out anew like any other.
    INSERT INTO zoneproof.interleaved (relid, start, increment, since) SELECT relid, seqstart, seqincrement, version
    FROM zoneproof.sequences, zoneproof.ddl WHERE feeds_sharded AND NOT numbers_keys AND start IS NULL;
    PERFORM zoneproof.touch_everything();
    IF again THEN -- the vouch took it for a lone shard, whose rows nothing can contradict
        PERFORM zoneproof.define_constant('doubted_copies', jsonb_object_agg(relid, now())) FROM zoneproof.placements WHERE copied HAVING count(*) > 0;
        PERFORM zoneproof.doubt_marked_tables();
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.forget_being_alone, zoneproof.stored_queries, zoneproof.admit_second FROM PUBLIC;
