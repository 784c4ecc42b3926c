-- An insert that pauses between its rows' AFTER triggers has a row here for each pause. No row is ever committed.
CREATE TABLE zoneproof.turns (round integer NOT NULL, again boolean NOT NULL);
ALTER TABLE zoneproof.turns REPLICA IDENTITY FULL;
GRANT INSERT (round, again) ON zoneproof.turns TO PUBLIC;
