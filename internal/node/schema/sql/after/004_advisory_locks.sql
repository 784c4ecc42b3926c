-- Shard 0 begins with every lock.
INSERT INTO zoneproof.lock_grants SELECT peer, 1, 1, (-(peer <> 0)::integer)::bit(64)
FROM generate_series(0, zoneproof.shard_count() - 1) AS peer WHERE (peer = 0) <> (zoneproof.this_shard() = 0);
INSERT INTO zoneproof.lock_recalls SELECT generate_series(0, 63), '-infinity' WHERE zoneproof.this_shard() = 0;
SELECT setval('zoneproof.last_deal', 1);
