-- Deferred triggers run users' code during the commit, after the seal. So the seal queues a
-- trigger of its own behind them, which repeats its checks.
--
-- PostgreSQL fires them in rounds: first all that were queued before the commit, then all that those
-- have queued, and so on. Ours is the last of its round. If anything has written since it was queued,
-- there may be another round, and it queues itself again.

-- DDL of an earlier release recorded no answer.
CREATE OR REPLACE FUNCTION zoneproof.may_defer_code() RETURNS boolean
RETURN coalesce((zoneproof.recent_ddl() -> 'defers_code')::boolean, true);

CREATE OR REPLACE FUNCTION zoneproof.repeat_checks() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE 'CLOSE ALL'; -- a held cursor would run later still
    PERFORM zoneproof.check_request(NULL);
    IF zoneproof.may_have_changed_catalogs() THEN
        PERFORM zoneproof.refuse_uncoordinated();
    END IF;
END $$;

-- Queues the trigger, unless nothing has written since the call that queued it last. Each statement
-- that writes takes a command id, and this function takes three.
CREATE OR REPLACE FUNCTION zoneproof.queue_last_check(queued bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    present bigint;
    probe tid;
    event tid;
BEGIN
    INSERT INTO zoneproof.last_checks VALUES (NULL) RETURNING cmin::text::bigint, ctid INTO present, probe;
    IF present IS DISTINCT FROM queued + 3 THEN
        SET CONSTRAINTS zoneproof.last_check DEFERRED;
        INSERT INTO zoneproof.last_checks VALUES (present) RETURNING ctid INTO event;
    END IF;
    DELETE FROM zoneproof.last_checks WHERE ctid IN (probe, event);
    RETURN event IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.check_after_triggers() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT zoneproof.queue_last_check(new.command) THEN
        PERFORM zoneproof.repeat_checks();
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
        EXECUTE 'CLOSE ALL';
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.repeat_checks, zoneproof.queue_last_check, zoneproof.check_after_triggers FROM PUBLIC;
