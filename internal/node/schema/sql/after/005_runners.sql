-- A move's session mutes triggers, and its builds must be read-only too.
ALTER EVENT TRIGGER zoneproof_before_index ENABLE ALWAYS;
CREATE EVENT TRIGGER zoneproof_after_index ON ddl_command_end WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION zoneproof.allow_writes();
ALTER EVENT TRIGGER zoneproof_after_index ENABLE REPLICA;
