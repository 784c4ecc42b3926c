-- Set for a reference table, of which every shard has a copy.
ALTER TABLE zoneproof.placements ADD copied boolean NOT NULL DEFAULT false;

-- What open transactions have done to this shard's copies, with the rows as text. No
-- row here is ever committed (rule 22).
CREATE TABLE zoneproof.edits (
    number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    relid oid NOT NULL,
    was text,
    becomes text,
    -- Set once a router has asked for it.
    claimed boolean NOT NULL DEFAULT false
);
