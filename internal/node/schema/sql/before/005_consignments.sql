-- The steps of which this shard was the source, and whose rows it still has a copy of (rule 35). The id is that of the step's transaction.
CREATE TABLE zoneproof.consignments (
    tenure bigint PRIMARY KEY,
    target integer NOT NULL,
    id xid8 NOT NULL,
    pieces integer NOT NULL,
    bytes bigint NOT NULL,
    version bigint NOT NULL, -- of the catalog
    since timestamptz NOT NULL DEFAULT clock_timestamp()
);

-- That copy, as the target was sent it. A shard that is about to repeat lost steps has their sources' pieces too.
CREATE TABLE zoneproof.consigned_pieces (
    source integer,
    id xid8,
    number integer,
    data bytea COMPRESSION lz4 NOT NULL,
    PRIMARY KEY (source, id, number)
);

-- The rows that a repeated step could not store, since older ones had their unique values. Each has its table's name, and its text. An operator deletes them.
CREATE TABLE zoneproof.displaced_rows (
    tenure bigint,
    number bigint,
    name text NOT NULL,
    line text NOT NULL,
    PRIMARY KEY (tenure, number)
);
