-- An insert that pauses between its rows' AFTER triggers has a row here for each pause. No row is ever committed.
-- It has the insert's table, the changes that its trigger logs, and their count so far. The source is the log's sequence.
CREATE TABLE zoneproof.turns (round integer NOT NULL, again boolean NOT NULL, target text, inserts boolean, updates boolean, changed bigint, log text, source text);
ALTER TABLE zoneproof.turns REPLICA IDENTITY FULL;
GRANT INSERT (round, again, target, inserts, updates, changed, log, source) ON zoneproof.turns TO PUBLIC;
