-- Who may do what.

-- Tags and barriers are the node's.
REVOKE EXECUTE ON FUNCTION
    pg_logical_emit_message(boolean, text, text, boolean),
    pg_logical_emit_message(boolean, text, bytea, boolean)
FROM PUBLIC;

-- Clients that share a role are still strangers to each other.
REVOKE EXECUTE ON FUNCTION pg_cancel_backend, pg_terminate_backend FROM PUBLIC;

-- This is another way to write SET, which no router would see, least of all through a view.
REVOKE UPDATE ON pg_settings FROM PUBLIC;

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
