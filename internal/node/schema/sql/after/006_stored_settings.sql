-- These views show a role's stored settings and limits, and pg_user has them from the second.
DO $$
DECLARE
    listing regclass;
    query text;
BEGIN
    FOREACH listing IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        query := replace(pg_get_viewdef(listing), 's.setconfig',
            'coalesce(s.setconfig, (SELECT config COLLATE "C" FROM zoneproof.stored_settings WHERE role = pg_authid.oid AND NOT in_database))');
        query := replace(query, 'pg_authid.rolconnlimit',
            'coalesce((SELECT connections FROM zoneproof.role_limits WHERE role = pg_authid.oid), rolconnlimit) AS rolconnlimit');
        query := regexp_replace(query, 'pg_authid.rolvaliduntil( AS valuntil)?',
            'coalesce((SELECT valid_until FROM zoneproof.role_limits WHERE role = pg_authid.oid), rolvaliduntil) AS '
            || CASE listing WHEN 'pg_roles'::regclass THEN 'rolvaliduntil' ELSE 'valuntil' END);
        EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.%s AS %s', listing, query);
    END LOOP;
END $$;
