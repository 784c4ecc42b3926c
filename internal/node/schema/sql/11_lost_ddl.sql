-- An operator repeats lost DDL as the superuser, on one shard and past the routers. So the shard stands in for a router where it can,
-- and refuses what it would store otherwise than the other shards have (journal/bugs/repeated-ddl-passes-no-router.md).

-- Gives the transaction the stored settings that bear on DDL, as a login of that role would have them. Those that the session has set stay.
CREATE OR REPLACE FUNCTION zoneproof.take_settings_of(login regrole) RETURNS void
BEGIN ATOMIC
    SELECT zoneproof.set_config(name, value, true) FROM (
        SELECT DISTINCT ON (name) name, substr(item, strpos(item, '=') + 1)
        FROM zoneproof.db_role_settings(), unnest(setconfig) AS item, pg_settings
        WHERE setrole IN (0, login) AND lower(name) = lower(split_part(item, '=', 1)) AND source <> 'session'
            AND zoneproof.defining_settings() - '{role, lock_timeout}'::text[] ? name
        ORDER BY name, setrole DESC, setdatabase DESC) AS stored (name, value);
    SELECT zoneproof.set_config('zoneproof.took_settings', 'on', true);
END;

CREATE OR REPLACE FUNCTION zoneproof.is_in_lost_ddl() RETURNS boolean STABLE
RETURN CASE WHEN zoneproof.repeats_lost_ddl() AND zoneproof.own_current_setting('role', false) <> 'none'
    THEN zoneproof.is_author() AND (SELECT permitted FROM zoneproof.ddl) ELSE false END;

-- The columns whose older rows all take one value, which their default had when it was added.
CREATE OR REPLACE VIEW zoneproof.filled_columns (relid, number, name) AS
SELECT attrelid, attnum, attrelid || '.' || attnum FROM pg_attribute WHERE atthasmissing;

CREATE OR REPLACE FUNCTION zoneproof.prepare_lost_ddl() RETURNS void
BEGIN ATOMIC
    SELECT zoneproof.take_settings_of(oid) FROM pg_roles
    WHERE rolname = zoneproof.own_current_setting('role', false) AND zoneproof.own_current_setting('zoneproof.took_settings', true) IS DISTINCT FROM 'on';
    SELECT zoneproof.set_config('zoneproof.filled_before', ARRAY(SELECT name FROM zoneproof.filled_columns)::text, true);
END;

-- It has no search_path of its own, since that would hide the one that it sets.
CREATE OR REPLACE FUNCTION zoneproof.before_lost_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET debug_print_rewritten = off SET debug_print_plan = off AS $$
BEGIN
    IF zoneproof.is_in_lost_ddl() THEN
        PERFORM zoneproof.prepare_lost_ddl();
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.after_lost_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    comment_or_string constant text := $re$--[^\n]*|/\*([^*]|\*+[^*/])*\*+/|'[^']*'$re$;
BEGIN
    IF NOT zoneproof.is_in_lost_ddl() THEN
        RETURN;
    END IF;
    PERFORM zoneproof.refuse(format('the NOTIFY in %s would reach no listener', object_identity),
        'Repeat the function as pg_get_functiondef gives it on another shard.')
    FROM pg_event_trigger_ddl_commands() JOIN pg_proc p ON (classid, objid) = (p.tableoid, p.oid)
    WHERE regexp_replace(prosrc, comment_or_string, ' ', 'g') ~* '(^|;|\m(begin|then|else|loop))\s*notify\s+["[:alpha:]_]';

    PERFORM zoneproof.refuse(format('the new column of %s would give old rows another value than they have on the other shards', relid::regclass),
        'Add it with that value as a literal, and set its default in a second statement.')
    FROM zoneproof.filled_columns JOIN pg_attrdef ON (adrelid, adnum) = (relid, number)
    WHERE name <> ALL (current_setting('zoneproof.filled_before')::text[]) AND (strpos(adbin::text, '{SQLVALUEFUNCTION') > 0 OR EXISTS (
        SELECT FROM regexp_matches(adbin::text, ':(?:op)?funcid (\d+)', 'g') AS called JOIN pg_proc p ON p.oid = called[1]::oid WHERE provolatile <> 'i'));
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.take_settings_of, zoneproof.is_in_lost_ddl, zoneproof.prepare_lost_ddl, zoneproof.before_lost_ddl, zoneproof.after_lost_ddl FROM PUBLIC;
