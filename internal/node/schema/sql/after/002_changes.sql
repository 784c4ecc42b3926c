CREATE EVENT TRIGGER zoneproof_after_alter_type ON ddl_command_end WHEN TAG IN ('ALTER TYPE', 'ALTER TABLE')
EXECUTE FUNCTION zoneproof.note_reshaped();

SELECT zoneproof.record_definitions_now() WHERE EXISTS (SELECT FROM zoneproof.definitions);
