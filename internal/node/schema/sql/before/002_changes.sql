-- The transaction that wrote a definition, for a decoder that cannot read all of that one.
ALTER TABLE zoneproof.definitions ADD author xid;
ALTER TABLE zoneproof.definitions ALTER author SET DEFAULT pg_current_xact_id()::xid;

-- One row. Release 0.1.0 gives other lines for a deferrable key, so definitions tell of
-- one only once no seat runs that release (rule 14).
CREATE TABLE zoneproof.decoders (hold_rows boolean NOT NULL);
INSERT INTO zoneproof.decoders SELECT NOT EXISTS (SELECT FROM zoneproof.definitions);
