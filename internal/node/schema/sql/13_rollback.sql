-- Release 0.1.0 gives other lines for a deferrable key, and would go on in the middle of a transaction
-- by their number. So the tables' definitions tell of such keys only while no seat runs it (rule 14).

-- As this turns off, it gives those tables a line with rows_changed. A failover waits for no
-- log, so that release may yet come to finish a transaction that a later one has begun.
CREATE OR REPLACE FUNCTION zoneproof.hold_rows(hold boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
    UPDATE zoneproof.decoders SET hold_rows = hold WHERE hold_rows <> hold;
    IF FOUND THEN
        SET LOCAL synchronous_commit = local; -- so that it goes to the replicas at once
        LOCK zoneproof.ddl IN SHARE ROW EXCLUSIVE MODE;
        INSERT INTO zoneproof.rewritten SELECT leaf::bigint, true FROM zoneproof.definitions, jsonb_array_elements(facts -> 'leaves') AS leaf
        WHERE superseded IS NULL AND facts ? 'deferrable' ON CONFLICT DO NOTHING;
        PERFORM zoneproof.record_definitions_now();
    END IF;
END $$;

-- Whether this server's node is of 0.1.0. Every later one writes all these settings, whatever their values.
CREATE OR REPLACE FUNCTION zoneproof.runs_first_release() RETURNS boolean
RETURN NOT ARRAY(SELECT name FROM pg_file_settings)
    @> '{log_parameter_max_length, shared_preload_libraries, pg_stat_statements.max, pg_stat_statements.track_utility}';

-- A later release's primary calls hold_rows when it hears from such a seat. One of 0.1.0 knows nothing
-- of this, but it sweeps the decisions soon after its election, and again until that succeeds.
CREATE OR REPLACE FUNCTION zoneproof.note_rollback() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.hold_rows(false) FROM zoneproof.decoders WHERE CASE WHEN hold_rows THEN zoneproof.runs_first_release() END;
    RETURN NULL;
END $$;

-- Until then it may not decode. The login can't write the line itself, since it is read-only.
CREATE OR REPLACE FUNCTION zoneproof.delay_decoder() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- Only an earlier release leaves the first empty, and of a node's sessions only a decoder's sets the second.
    IF current_setting('backtrace_functions') <> '' OR current_setting('wal_sender_timeout') = '0'
        OR NOT current_setting('is_superuser')::boolean OR pg_is_in_recovery() THEN
        RETURN;
    END IF;
    IF (SELECT hold_rows FROM zoneproof.decoders) AND zoneproof.runs_first_release()
        AND EXISTS (SELECT FROM zoneproof.definitions WHERE facts ? 'deferrable') THEN
        RAISE cannot_connect_now USING MESSAGE = 'consumers have yet to be told of the rollback to release 0.1.0';
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.hold_rows, zoneproof.runs_first_release, zoneproof.note_rollback, zoneproof.delay_decoder FROM PUBLIC;
