-- These views show a role's stored settings, and pg_user has them from the second.
DO $$
DECLARE
    listing regclass;
BEGIN
    FOREACH listing IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.%s AS %s', listing, replace(pg_get_viewdef(listing), 's.setconfig',
            'coalesce(s.setconfig, (SELECT config COLLATE "C" FROM zoneproof.stored_settings WHERE role = pg_authid.oid AND NOT in_database))'));
    END LOOP;
END $$;
