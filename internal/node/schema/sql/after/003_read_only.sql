CREATE EVENT TRIGGER zoneproof_before_index ON ddl_command_start WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION zoneproof.confine_build();

-- This keeps out new sessions until the commit, so none gets the setting without the trigger.
CREATE EVENT TRIGGER zoneproof_login ON login EXECUTE FUNCTION zoneproof.allow_writes();
DO $$
BEGIN
    EXECUTE format('ALTER ROLE CURRENT_USER IN DATABASE %I SET default_transaction_read_only = on', current_database());
END $$;
