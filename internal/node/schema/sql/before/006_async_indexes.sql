-- An asynchronous index is never ready, so no earlier release looks anything up in it. It is filled instead.
ALTER TABLE zoneproof.global_indexes ADD async boolean NOT NULL DEFAULT false, ADD filled boolean NOT NULL DEFAULT false,
    ADD CHECK (NOT (async AND ready));

-- The entries that this shard's rows need in those, until they are durable elsewhere (rule 21a).
-- A truncation would hold up writes.
CREATE TABLE zoneproof.outbox (
    writer xid8 NOT NULL,
    index integer NOT NULL,
    hash bytea NOT NULL,
    date bigint NOT NULL
) WITH (vacuum_truncate = off);
CREATE INDEX ON zoneproof.outbox (writer, hash);
ALTER TABLE zoneproof.outbox REPLICA IDENTITY FULL;

-- Each comes back with one more argument, which has a default.
DROP FUNCTION IF EXISTS zoneproof.find_entries(integer[], bytea[]), zoneproof.global_index(regclass, text),
    zoneproof.start_global_index(regclass, text), zoneproof.register_global_index(regclass, text);
