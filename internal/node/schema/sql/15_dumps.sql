-- Lets a dump read every row of the tables that its role owns. ALTER TABLE NO FORCE ROW LEVEL SECURITY
-- would do, but locks readers out. This makes the same change with no lock, where only its own
-- transaction sees it, and sees to it that the change is rolled back. A router runs it on every shard.
CREATE OR REPLACE FUNCTION zoneproof.begin_dump() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    forced oid[] := ARRAY(SELECT oid FROM pg_class WHERE relforcerowsecurity AND pg_has_role(zoneproof.client_role(), relowner, 'USAGE'));
BEGIN
    PERFORM zoneproof.require_direct_call();
    IF forced <> '{}' THEN
        INSERT INTO zoneproof.doomed DEFAULT VALUES;
        UPDATE pg_class SET relforcerowsecurity = false WHERE oid = ANY (forced);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.refuse_doomed() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse('a transaction cannot commit after zoneproof.begin_dump() has lifted row security', 'Roll it back.');
    RETURN NULL;
END $$;

-- A SQL-standard body as routers read it: with numbers for its parameters, if their names could read back as something else.
CREATE OR REPLACE FUNCTION zoneproof.dumped_body(routine oid) RETURNS text
STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT sql FROM zoneproof.deparsed WHERE function = routine);
