-- Who may do what. This runs last, once every function exists.

-- Tags and barriers are the node's.
REVOKE EXECUTE ON FUNCTION
    pg_logical_emit_message(boolean, text, text, boolean),
    pg_logical_emit_message(boolean, text, bytea, boolean)
FROM PUBLIC;

-- Clients that share a role are still strangers to each other.
REVOKE EXECUTE ON FUNCTION pg_cancel_backend, pg_terminate_backend FROM PUBLIC;

-- Whoever knew a name could replace that statement, or finish that transaction.
REVOKE EXECUTE ON FUNCTION pg_prepared_statement, pg_prepared_xact FROM PUBLIC;

-- The other functions have no privilege of their own, only read, or ask for the
-- node's secret or permit.
REVOKE EXECUTE ON FUNCTION
    zoneproof.define_constant, zoneproof.fingerprint, zoneproof.refuse_uncoordinated, zoneproof.watch_unsharded,
    zoneproof.register_tables, zoneproof.verify_tables, zoneproof.deparse, zoneproof.record_ddl, zoneproof.outline,
    zoneproof.place_sequences, zoneproof.interleave, zoneproof.verify_interleaved,
    zoneproof.forbid_setval, zoneproof.exhaust
FROM PUBLIC;

-- A function's owner declares with this what a router cannot prove of it.
GRANT SET ON PARAMETER zoneproof.keeps_to_shard TO PUBLIC;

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

UPDATE zoneproof.ddl SET fingerprint = zoneproof.fingerprint();
