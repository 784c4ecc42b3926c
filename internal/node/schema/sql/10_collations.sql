-- A seat neither leads nor answers if a collation in use records another version than its library has.
-- So no user may record a false one.
CREATE OR REPLACE FUNCTION zoneproof.verify_collation() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
BEGIN
    PERFORM zoneproof.refuse(format('collation %I must have the version of its library', collname), 'Leave out VERSION.')
    FROM pg_event_trigger_ddl_commands() JOIN pg_collation ON (tableoid, oid) = (classid, objid)
    WHERE collversion IS DISTINCT FROM pg_collation_actual_version(objid);
END $$;
