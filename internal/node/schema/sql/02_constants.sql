-- What every request needs is kept in functions that return a constant. The
-- planner folds them away, they ignore the snapshot, and replacing one
-- invalidates every plan that used it, on standbys too.

CREATE FUNCTION zoneproof.define_constant(name text, value anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION zoneproof.%1$I() RETURNS %2$s'
        ' IMMUTABLE PARALLEL SAFE RETURN %3$L::%2$s', name, pg_typeof(value), value);
END $$;

SELECT zoneproof.define_constant('catalog_version', version),
    zoneproof.define_constant('secret_digest', sha256(convert_to(secret, 'UTF8'))),
    zoneproof.define_constant('tag_prefix', current_setting('founding.prefix')),
    zoneproof.define_constant('this_shard', shard),
    zoneproof.define_constant('shard_count', cardinality(starts)),
    zoneproof.define_constant('range_starts', starts),
    -- This shard's start, and the next shard's if there is one.
    zoneproof.define_constant('own_range', starts[shard + 1 : shard + 2])
FROM zoneproof.ddl, zoneproof.installation,
    CAST(current_setting('founding.shard') AS integer) AS shard,
    CAST(current_setting('founding.starts') AS bytea[]) AS starts;

-- How every guard says no. Under a user's code it takes a condition that WHEN OTHERS
-- doesn't catch, or the statement would succeed without its write. Nodes report it as 0A000.
CREATE FUNCTION zoneproof.refuse(message text, hint text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    stack pg_catalog.text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF stack OPERATOR(pg_catalog.~) E'\nPL/pgSQL function (?!zoneproof[.])' THEN
        RAISE assert_failure USING MESSAGE = message, HINT = hint, SCHEMA = 'zoneproof';
    END IF;
    RAISE feature_not_supported USING MESSAGE = message, HINT = hint;
END $$;
