-- PostgreSQL's own notifications are in no WAL, and can't be prepared. So pg_notify makes a row instead (rule 38).

CREATE OR REPLACE FUNCTION zoneproof.notify(channel text, payload text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    made tid;
BEGIN
    IF coalesce(channel, '') = '' THEN
        RAISE invalid_parameter_value USING MESSAGE = 'channel name cannot be empty';
    ELSIF octet_length(channel) > 63 THEN
        RAISE invalid_parameter_value USING MESSAGE = 'channel name too long';
    ELSIF octet_length(payload) >= 8000 THEN
        RAISE invalid_parameter_value USING MESSAGE = 'payload string too long';
    ELSIF pg_is_in_recovery() THEN
        RAISE read_only_sql_transaction USING MESSAGE = 'cannot execute NOTIFY during recovery';
    ELSIF current_setting('transaction_read_only')::boolean THEN
        PERFORM zoneproof.refuse('a notification in a read-only transaction is not supported', 'It is written to the WAL. Leave out READ ONLY.');
    ELSIF zoneproof.this_shard() <> 0 THEN
        IF (SELECT permitted FROM zoneproof.ddl) THEN
            RETURN; -- shard 0 runs the same DO block or TRUNCATE, and speaks for all
        END IF;
    END IF;
    INSERT INTO zoneproof.notifications VALUES (zoneproof.own_pg_current_xact_id(), pg_backend_pid(), channel, coalesce(payload, '')) RETURNING ctid INTO made;
    DELETE FROM zoneproof.notifications WHERE ctid = made;
END $$;

SELECT zoneproof.wrap('pg_notify'::regproc, 'zoneproof.notify($1, $2)');
