CREATE EVENT TRIGGER zoneproof_before_extension ON ddl_command_start WHEN TAG IN ('CREATE EXTENSION') EXECUTE FUNCTION zoneproof.around_extension();
CREATE EVENT TRIGGER zoneproof_after_extension ON ddl_command_end WHEN TAG IN ('CREATE EXTENSION') EXECUTE FUNCTION zoneproof.around_extension();
