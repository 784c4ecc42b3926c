-- Has a row for each vouch since the shard's map was last compared with the others'.
CREATE TABLE zoneproof.map_doubts (lossy boolean NOT NULL);
