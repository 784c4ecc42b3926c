-- Event triggers fire in the order of their names. These come first and last.
CREATE EVENT TRIGGER zoneproof_before_code ON ddl_command_start EXECUTE FUNCTION zoneproof.before_code();
CREATE EVENT TRIGGER zoneproof_when_done ON ddl_command_end EXECUTE FUNCTION zoneproof.after_code();

CREATE CONSTRAINT TRIGGER require_repeated AFTER INSERT ON zoneproof.code_ddl INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION zoneproof.require_repeated();
