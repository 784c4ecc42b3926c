-- Deferred triggers run users' code during the commit, after the seal. So the seal queues a
-- trigger of its own behind them, which repeats its checks.
--
-- PostgreSQL fires them in rounds: first all that were queued before the commit, then all that those
-- have queued, and so on. Ours is the last of its round. If anything has written since it was queued,
-- there may be another round, and it queues itself again.

-- DDL of an earlier release recorded no answer.
CREATE OR REPLACE FUNCTION zoneproof.may_defer_code() RETURNS boolean
RETURN coalesce((zoneproof.recent_ddl() -> 'defers_code')::boolean, true);

-- Routers keep the held cursors that clients declare. One that code has declared would run after the last check, and then be lost.
CREATE OR REPLACE FUNCTION zoneproof.close_cursors() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE 'CLOSE ALL';
END $$;

CREATE OR REPLACE FUNCTION zoneproof.repeat_checks() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.close_cursors();
    PERFORM zoneproof.end_audit(), zoneproof.check_request(NULL);
    IF zoneproof.may_have_changed_catalogs() THEN
        PERFORM zoneproof.refuse_uncoordinated();
    END IF;
END $$;

-- Queues the trigger, unless nothing has written since the call that queued it last. Each statement
-- that writes takes a command id, and this function takes three. The seal reads the
-- setting of plan_wait_for_entries, which then travels in the row, where no trigger can reset it.
CREATE OR REPLACE FUNCTION zoneproof.queue_last_check(queued bigint,
    awaits_entries boolean DEFAULT current_setting('zoneproof.awaits_entries', true) = 'on') RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    present bigint;
    probe tid;
    event tid;
BEGIN
    INSERT INTO zoneproof.last_checks VALUES (NULL) RETURNING cmin::text::bigint, ctid INTO present, probe;
    IF present IS DISTINCT FROM queued + 3 THEN
        SET CONSTRAINTS zoneproof.last_check DEFERRED;
        INSERT INTO zoneproof.last_checks VALUES (present, awaits_entries) RETURNING ctid INTO event;
    END IF;
    DELETE FROM zoneproof.last_checks WHERE ctid IN (probe, event);
    RETURN event IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.check_after_triggers() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF zoneproof.queue_last_check(new.command, new.awaits_entries) THEN
        RETURN NULL;
    END IF;
    PERFORM zoneproof.repeat_checks();
    IF new.awaits_entries THEN
        RAISE INFO SQLSTATE 'ZP023' USING MESSAGE = 'the commit waits for entries';
        IF NOT zoneproof.await_latch(-zoneproof.backend_pid()) THEN
            RAISE serialization_failure USING MESSAGE = 'the entries of a global index could not be written';
        END IF;
    END IF;
    RETURN NULL;
END $$;

-- A transaction that has become read-only can queue nothing, and neither can its triggers. They
-- must run at once, since the mode may end with a savepoint before they would.
CREATE OR REPLACE FUNCTION zoneproof.fire_if_read_only() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('transaction_read_only')::boolean THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        PERFORM zoneproof.end_audit(), zoneproof.close_cursors();
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.repeat_checks, zoneproof.queue_last_check, zoneproof.check_after_triggers FROM PUBLIC;
