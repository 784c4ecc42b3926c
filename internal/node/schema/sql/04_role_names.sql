-- A session logs in by a name, but belongs to the role that had the name then.

-- Follows DDL that has changed a role. Those that are first seen by a migration have had
-- their names since version 0.
CREATE OR REPLACE FUNCTION zoneproof.record_role_names(version bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM zoneproof.role_names WHERE role NOT IN (SELECT oid FROM pg_authid);
    UPDATE zoneproof.role_names SET until = version FROM pg_authid WHERE oid = role AND until IS NULL AND rolname <> name;
    PERFORM zoneproof.touch_everything() WHERE FOUND; -- the catalog names some owners
    INSERT INTO zoneproof.role_names (role, name, since)
    SELECT oid, rolname, version FROM pg_authid WHERE oid NOT IN (SELECT role FROM zoneproof.role_names WHERE until IS NULL);
    -- A door's ticket ends with the password. Each shard salts its own verifier, so routers can't compare those.
    MERGE INTO zoneproof.logins l
    USING (SELECT oid, sha256(convert_to(rolpassword, 'UTF8')) AS digest FROM pg_authid WHERE rolcanlogin AND rolpassword IS NOT NULL) r ON r.oid = l.role
    WHEN MATCHED AND l.digest <> r.digest THEN UPDATE SET digest = r.digest, since = version
    WHEN NOT MATCHED THEN INSERT VALUES (r.oid, r.digest, version)
    WHEN NOT MATCHED BY SOURCE THEN DELETE;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.record_role_names FROM PUBLIC;

-- The catalog version in which this backend's role got its name.
CREATE OR REPLACE FUNCTION zoneproof.named_since() RETURNS bigint
STABLE SECURITY DEFINER
RETURN (SELECT coalesce(max(since), 0) FROM zoneproof.role_names WHERE name = session_user);

-- Whether a role has another's privileges, or can take them with SET ROLE. Being a
-- member is not enough: whoever creates a role is one, only to administer it.
CREATE OR REPLACE FUNCTION zoneproof.acts_as(role oid, privilege name) RETURNS boolean
STABLE RETURN has_database_privilege(role, current_database(), 'CONNECT') AND EXISTS (
    SELECT FROM pg_roles p WHERE rolname = privilege AND pg_has_role(role, p.oid, 'USAGE, SET'));

-- In the JSON form of catalog.Group, in the order of their names.
CREATE OR REPLACE FUNCTION zoneproof.role_groups() RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT json_agg(json_build_object('name', pg_get_userbyid(role), 'members', members,
            'operator', pg_has_role(role, to_regrole('zoneproof_operator'), 'USAGE, SET'),
            'consumer', pg_has_role(role, to_regrole('zoneproof_consumer'), 'USAGE, SET')) ORDER BY pg_get_userbyid(role))
        FROM (SELECT role, array_agg(pg_get_userbyid(member) ORDER BY pg_get_userbyid(member)) FROM (
            SELECT roleid, member FROM pg_auth_members WHERE set_option
            UNION SELECT 'pg_database_owner'::regrole::oid, datdba FROM pg_database WHERE datname = current_database()
        ) AS grants (role, member) GROUP BY role) AS groups (role, members));
END $$;
