-- Every global index that there has been, so that no id is used twice.
CREATE TABLE zoneproof.global_indexes (
    id integer PRIMARY KEY,
    -- Null once the index is dropped.
    relid oid,
    attnum smallint NOT NULL,
    -- Whether the rows that are older than the index have their entries.
    ready boolean NOT NULL DEFAULT false,
    -- The tables that hold its rows: the table itself, or its partitions.
    leaves oid[],
    UNIQUE (relid, attnum)
);

-- The entries whose hashes this shard owns. Each says that a shard may have a row
-- whose value has that hash (rule 21).
CREATE TABLE zoneproof.entries (
    index integer,
    hash bytea,
    shard integer,
    date bigint NOT NULL,
    PRIMARY KEY (index, hash, shard)
);
CREATE INDEX ON zoneproof.entries (shard, index, hash);

-- The least date that the entry of a new row on this shard must have. It is a
-- sequence so that a transaction sees it rise, whatever its snapshot.
CREATE SEQUENCE zoneproof.entry_floor;
SELECT setval('zoneproof.entry_floor', 1);
GRANT SELECT ON SEQUENCE zoneproof.entry_floor TO PUBLIC;
