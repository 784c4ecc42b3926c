-- A new shard need not wait for its primary to say so.
UPDATE zoneproof.decoders SET exact_keys = true WHERE NOT EXISTS (SELECT FROM zoneproof.definitions);
