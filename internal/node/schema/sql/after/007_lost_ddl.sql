CREATE EVENT TRIGGER zoneproof_before_lost_ddl ON ddl_command_start EXECUTE FUNCTION zoneproof.before_lost_ddl();
-- Its name has it fire before zoneproof_after_ddl, which runs DDL of its own.
CREATE EVENT TRIGGER zoneproof_after_a_repeat ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION', 'CREATE PROCEDURE', 'ALTER TABLE')
EXECUTE FUNCTION zoneproof.after_lost_ddl();
