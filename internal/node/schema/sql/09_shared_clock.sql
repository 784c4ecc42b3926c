-- A router gives triggers their transaction's time in zoneproof.now, which any role's dynamic SQL could set too.
-- So they believe it only if the node has put its digest in a setting that takes a superuser to change. Where
-- that one is empty, as on a plain PostgreSQL or under an earlier release's node, they check nothing.
-- The digest of zoneproof.statement_start follows it.

CREATE OR REPLACE FUNCTION zoneproof.vouch_for_clock(secret bytea, moment text, statement_start text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.require_node(secret);
    -- A constraint reads this shard's own date, which is the transaction's unless midnight lies between the two.
    IF nullif(moment, '')::timestamptz::date <> CURRENT_DATE THEN
        IF zoneproof.ddl_start() IS NOT NULL OR EXISTS (TABLE zoneproof.timed_checks) THEN
            RAISE serialization_failure USING MESSAGE = 'the transaction began on another day than its part on this shard', HINT = 'Retry the transaction.';
        END IF;
    END IF;
    PERFORM set_config('backtrace_functions', md5(moment) || md5(statement_start), true);
END $$;

-- Adds that check to what routers of any release have written. It repeats a forged value once, and a true one
-- not at all, so that nullif drops just the forged one.
CREATE OR REPLACE FUNCTION zoneproof.harden_clocks() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    moment constant text := 'pg_catalog.current_setting(''zoneproof.now'', true)';
    plain constant text := format('coalesce(nullif(%s, '''')', moment);
    hard constant text := format('coalesce(nullif(%s, pg_catalog.repeat(%1$s, '
        '(pg_catalog.left(pg_catalog.current_setting(''backtrace_functions''), 32) NOT IN ('''', pg_catalog.md5(%1$s)))::int))', moment);
BEGIN
    UPDATE pg_proc SET prosrc = replace(prosrc, plain, hard) WHERE oid >= 16384 AND prorettype = 'trigger'::regtype AND strpos(prosrc, plain) > 0;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.harden_clocks FROM PUBLIC;
