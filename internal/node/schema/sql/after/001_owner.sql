-- The rest of founding, which needs the functions.

DO $$
DECLARE
    owner text := current_setting('founding.owner');
BEGIN
    EXECUTE format('CREATE ROLE %I LOGIN CREATEROLE PASSWORD %L', owner, current_setting('founding.verifier'));
    EXECUTE format('GRANT zoneproof_operator, zoneproof_consumer TO %I WITH ADMIN OPTION', owner);
    EXECUTE format('ALTER DATABASE %I OWNER TO %I', current_database(), owner);
END $$;

CREATE EVENT TRIGGER zoneproof_before_ddl ON ddl_command_start EXECUTE FUNCTION zoneproof.before_ddl();
CREATE EVENT TRIGGER zoneproof_after_ddl ON ddl_command_end EXECUTE FUNCTION zoneproof.after_ddl();
CREATE EVENT TRIGGER zoneproof_rewrite ON table_rewrite EXECUTE FUNCTION zoneproof.note_rewrite();
