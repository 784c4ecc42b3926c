-- Runs the users' triggers that would run at the commit (rule 21). It names them, so that the foreign keys and
-- unique constraints of what they write stay deferred. They run under this function's role and search_path,
-- so it has no privilege and sets no path.
CREATE OR REPLACE FUNCTION zoneproof.run_deferred() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    names pg_catalog.text := zoneproof.deferrable_triggers();
BEGIN
    IF names IS NOT NULL THEN
        EXECUTE pg_catalog.concat('SET CONSTRAINTS ', names, ' IMMEDIATE');
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.deferrable_triggers() RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ') FROM pg_constraint
    WHERE contype = 't' AND condeferrable AND connamespace <> 'zoneproof'::regnamespace AND has_schema_privilege(connamespace, 'USAGE'));
