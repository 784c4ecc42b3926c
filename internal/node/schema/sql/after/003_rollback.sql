-- Only an earlier release's node leaves this setting empty.
CREATE TRIGGER note_rollback AFTER DELETE ON zoneproof.decisions
FOR EACH STATEMENT WHEN (current_setting('backtrace_functions') = '') EXECUTE FUNCTION zoneproof.note_rollback();

CREATE EVENT TRIGGER zoneproof_login_to_decode ON login EXECUTE FUNCTION zoneproof.delay_decoder();
