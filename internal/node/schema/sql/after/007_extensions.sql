-- Triggers fire in the order of their names.
DROP EVENT TRIGGER zoneproof_after_extension;
CREATE EVENT TRIGGER zoneproof_before_extension_guard ON ddl_command_start WHEN TAG IN ('CREATE EXTENSION') EXECUTE FUNCTION zoneproof.guard_extension();
CREATE EVENT TRIGGER zoneproof_after_extension ON ddl_command_end WHEN TAG IN ('CREATE EXTENSION') EXECUTE FUNCTION zoneproof.guard_extension();
