-- Tells the decoder which of the tables that a statement may have truncated keep no rows on this shard. No row is ever committed.
CREATE TABLE zoneproof.vacant (relid oid PRIMARY KEY);
