-- Autovacuum and a concurrent build run an index's functions, and commit with no seal. So they
-- work in read-only transactions, where those functions can change nothing.

-- Autovacuum takes the superuser's settings, which make it read-only. It is alone in not logging in.
-- This also follows each of a move's builds.
CREATE OR REPLACE FUNCTION zoneproof.allow_writes() RETURNS event_trigger
LANGUAGE plpgsql AS $$
BEGIN
    -- For another role this would look like a change that its dynamic SQL had made.
    IF pg_catalog.current_setting('is_superuser')::boolean THEN
        SET default_transaction_read_only = off;
    END IF;
END $$;

-- A build can't begin read-only, but it can go on so. That goes for a move's too, whose planning runs the code of the table's statistics.
CREATE OR REPLACE FUNCTION zoneproof.confine_build() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    callers text := zoneproof.ddl_callers();
BEGIN
    IF zoneproof.maintains_indexes(tg_tag, callers) AND NOT zoneproof.repeats_lost_ddl() THEN
        PERFORM zoneproof.await_rebuilds();
        SET transaction_read_only = on;
        SET default_transaction_read_only = on;
    END IF;
END $$;
