-- The tables whose rows shard_table is moving, with what it has turned off. No row is ever committed.
CREATE TABLE zoneproof.muted (
    relid oid PRIMARY KEY,
    -- The tgenabled of each trigger, by its OID.
    triggers jsonb NOT NULL,
    forced boolean NOT NULL
);
