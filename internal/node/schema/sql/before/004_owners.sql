-- The map of owners, as far as this shard knows it: see 03_owners.sql. There is a row for each shard that has joined.
CREATE TABLE zoneproof.holdings (
    shard integer PRIMARY KEY,
    tenure bigint NOT NULL,
    -- A hash's first 8 bytes, as an unsigned number. Each range leaves out its upper bound.
    hashes nummultirange NOT NULL
);

INSERT INTO zoneproof.holdings
SELECT place - 1, 0, nummultirange(numrange(first, lead(first, 1, 18446744073709551616) OVER (ORDER BY place)))
FROM unnest(zoneproof.range_starts()) WITH ORDINALITY AS founding (start, place),
    mod(('x' || encode(start, 'hex'))::bit(64)::bigint + 18446744073709551616, 18446744073709551616) AS first;

-- Each of this shard's tenures but the first, with the step that began it. The slice has both its ends. After a vouch, the target is -1.
CREATE TABLE zoneproof.tenures (
    tenure bigint PRIMARY KEY,
    former bigint NOT NULL,
    source integer NOT NULL,
    target integer NOT NULL,
    first numeric NOT NULL,
    last numeric NOT NULL,
    lsn pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn()
);

-- No snapshot shows a later tenure than this. A step raises it before it commits, and a sequence ignores snapshots.
CREATE SEQUENCE zoneproof.tenure_bound MINVALUE 0;
SELECT setval('zoneproof.tenure_bound', 0);

-- zoneproof.define_map replaces these.
SELECT zoneproof.define_constant('map_starts', zoneproof.range_starts()),
    zoneproof.define_constant('map_shards', ARRAY(SELECT generate_series(0, zoneproof.shard_count() - 1))),
    zoneproof.define_constant('own_bounds', zoneproof.own_range());
