-- The script of a trusted extension runs as the superuser. Those of PostGIS and earthdistance might call what a user has put on their search path.
-- So they are trusted only for a plain CREATE EXTENSION that finds no such thing, and DDL's lock keeps it so (journal/decisions/extensions.md).

-- Puts the node's folder that trusts every extension on the path, for the rest of the transaction.
CREATE OR REPLACE FUNCTION zoneproof.trust_extensions() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    path constant text := current_setting('extension_control_path');
BEGIN
    PERFORM zoneproof.set_config('extension_control_path', split_part(path, ':', 1) || '/every:' || path, true);
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.trust_extensions FROM PUBLIC;

-- A parameter's domain can run a user's code under any statement's text. So only PostgreSQL can call this, and it trusts no DDL in code.
CREATE OR REPLACE FUNCTION zoneproof.guard_extension() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    callers constant text := zoneproof.ddl_callers();
    default_schema constant text := nullif(current_setting('zoneproof.default_schema', true), '');
    named constant text[] := regexp_match(zoneproof.own_current_query(), replace('^(?:\s|--[^\n\r]*[\n\r]|/\*[^*/]*\*/)*create\s+extension\s+(?:if\s+not\s+exists\s+)?'
        '("?)(postgis|earthdistance)\1(?:\s+with)?(?:\s+schema\s+([a-z_][a-z0-9_]*|"[^"]+"))?(?:\s+cascade)?(?:\s|;)*$',
        '\s', '[ \t\n\r]'), 'i'); -- other spaces may be part of a name
    schemas oid[];
BEGIN
    IF named IS NULL OR callers <> '' THEN
        RETURN;
    ELSIF tg_event = 'ddl_command_end' THEN
        PERFORM zoneproof.set_config('extension_control_path', NULL, true);
        RETURN;
    ELSIF EXISTS (SELECT FROM pg_extension WHERE extname = lower(named[2])) THEN
        RETURN;
    END IF;
    schemas := ARRAY(SELECT extnamespace FROM pg_extension WHERE extname = 'cube' AND lower(named[2]) = 'earthdistance')
        || to_regnamespace(coalesce(named[3], quote_ident(default_schema)))::oid;
    IF NOT EXISTS (
        SELECT FROM (
            SELECT pronamespace, proowner FROM pg_proc
            UNION ALL SELECT oprnamespace, oprowner FROM pg_operator
            UNION ALL SELECT typnamespace, typowner FROM pg_type WHERE typtype IN ('d', 'r', 'm') -- which a call could be a cast to
        ) AS objects (schema, owner) JOIN pg_authid r ON r.oid = owner WHERE schema = ANY (schemas) AND NOT rolsuper)
    THEN
        PERFORM zoneproof.trust_extensions();
    ELSIF EXISTS (SELECT FROM pg_available_extension_versions() WHERE name = lower(named[2]) AND NOT trusted) THEN
        PERFORM zoneproof.refuse(format('creating the extension %s in a schema that has users'' functions, operators or domains is not supported', lower(named[2])),
            'Its script runs as the superuser. Create it before those, or in a schema of its own, or have an operator allow it.');
    END IF;
END $$;

-- This comes just before, with the caller's role and search_path.
CREATE OR REPLACE FUNCTION zoneproof.around_extension() RETURNS event_trigger
LANGUAGE plpgsql SET debug_print_rewritten = off SET debug_print_plan = off AS $$
BEGIN
    PERFORM zoneproof.set_config('zoneproof.default_schema', pg_catalog.concat(pg_catalog.current_schema()), true);
END $$;
