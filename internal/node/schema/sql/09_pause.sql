-- A statement that writes on several shards calls pause before it looks at any row. By then
-- it has its snapshot. It waits for the node's first lock, and goes on to its rows only if
-- the node has taken the second by then, which a connection that ends can't do. Both are named after the backend.
-- A commit that waits for entries has a latch of its own, with the negative number.

CREATE OR REPLACE FUNCTION zoneproof.await_latch(latch integer) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 SET exit_on_error = off AS $$
DECLARE
    runs boolean;
BEGIN
    -- Rolling this block back frees its locks. A session's lock would outlive a cancel, and
    -- the node could not pause the backend's next statement.
    BEGIN
        PERFORM pg_advisory_xact_lock_shared(0x7A700001, latch);
        runs := NOT pg_try_advisory_xact_lock_shared(0x7A700002, latch);
        RAISE SQLSTATE 'ZP011';
    EXCEPTION WHEN SQLSTATE 'ZP011' THEN
        RETURN runs;
    END;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.pause() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO SQLSTATE 'ZP010' USING MESSAGE = 'paused';
    RETURN zoneproof.await_latch(zoneproof.backend_pid());
END $$;

-- The latches before AFTER triggers are past all process ids. Rounds take two in turn, so that the next is shut before one opens.
CREATE OR REPLACE FUNCTION zoneproof.pause_round(round integer, again boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE INFO SQLSTATE 'ZP012' USING MESSAGE = CASE WHEN again THEN 'paused between rounds' ELSE 'paused' END;
    IF NOT zoneproof.await_latch(zoneproof.backend_pid() + 0x40000000 + round % 2 * 0x20000000) THEN
        RAISE serialization_failure USING MESSAGE = 'the statement lost its turn on a shard';
    END IF;
END $$;

-- A statement that has changed its rows calls this before its AFTER triggers.
CREATE OR REPLACE FUNCTION zoneproof.pause_triggers() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM zoneproof.pause_round(0, false);
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.latch(step text, backend integer) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    opened boolean;
BEGIN
    IF step = 'shut' THEN
        RETURN pg_try_advisory_lock(0x7A700002, backend) AND pg_advisory_unlock(0x7A700002, backend) AND pg_try_advisory_lock(0x7A700001, backend);
    ELSIF step = 'open' AND pg_try_advisory_lock(0x7A700002, backend) AND pg_advisory_unlock(0x7A700001, backend) THEN
        RETURN true;
    END IF;
    opened := pg_advisory_unlock(0x7A700002, backend);
    RETURN (pg_advisory_unlock(0x7A700001, backend) OR opened) AND step <> 'open';
END $$;

REVOKE ALL ON FUNCTION zoneproof.latch FROM PUBLIC;
