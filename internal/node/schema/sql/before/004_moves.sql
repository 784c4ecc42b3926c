-- One row: the last move of which this shard was the source, as the JSON form of a wire.Move.
CREATE TABLE zoneproof.last_move (move jsonb NOT NULL);
INSERT INTO zoneproof.last_move VALUES ('null');
