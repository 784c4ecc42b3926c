-- A role's password as it is stored, for a dump. The database's owner could replace it anyway.
CREATE OR REPLACE FUNCTION zoneproof.verifier(role oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_database WHERE datname = current_database() AND pg_get_userbyid(datdba) = zoneproof.client_role())
        OR NOT pg_has_role(zoneproof.client_role(), role, 'MEMBER WITH ADMIN OPTION')
    THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied to read the password of role %s', role::regrole),
            HINT = 'Only the database''s owner may, for the roles that it administers.';
    END IF;
    RETURN (SELECT rolpassword FROM pg_authid WHERE oid = role AND NOT rolsuper);
END $$;

-- Or another role's code could ask, whenever the owner's session ran it.
REVOKE EXECUTE ON FUNCTION zoneproof.verifier FROM PUBLIC;
GRANT EXECUTE ON FUNCTION zoneproof.verifier TO pg_database_owner;
