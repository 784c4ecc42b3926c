-- PostgreSQL's views leave out the shard's own objects, so that a tool which lists or empties everything finds only the users'.
-- Routers see to pg_views, in which the dump of an earlier release looks for one of ours.
DO $$
DECLARE
    listing record;
BEGIN
    FOR listing IN
        SELECT c.oid::regclass AS view, reloptions, rtrim(pg_get_viewdef(c.oid), ';') AS query, condition FROM pg_class c, LATERAL (
            -- An object's own schema comes before that of its type, or of what it uses.
            SELECT format('%I IS DISTINCT FROM ''zoneproof''', attname) FROM pg_attribute, array_position('{schemaname, schema_name, table_schema,
                specific_schema, constraint_schema, trigger_schema, sequence_schema, object_schema, domain_schema, user_defined_type_schema, udt_schema,
                collation_schema}', attname) AS place
            WHERE attrelid = c.oid AND place IS NOT NULL ORDER BY place LIMIT 1) AS own (in_schema), LATERAL (
            SELECT concat_ws(' AND ', in_schema, string_agg(CASE attname
                WHEN 'constraint_name' THEN $c$constraint_name <> ALL ('{zoneproof_guard,zoneproof_awaits_key,zoneproof_next_round}')$c$
                WHEN 'trigger_name' THEN $c$trigger_name !~ '^~?zoneproof_'$c$ END, ' AND '))
            FROM pg_attribute WHERE attrelid = c.oid) AS all_own (condition)
        WHERE relkind = 'v' AND (relnamespace = 'information_schema'::regnamespace
            OR relnamespace = 'pg_catalog'::regnamespace AND relname ~ '^pg_(tables|matviews|indexes|sequences|rules|policies|stats|stat.*_user_.*)$')
    LOOP
        EXECUTE format('CREATE OR REPLACE VIEW %s %s AS SELECT * FROM (%s) AS listed WHERE %s',
            listing.view, 'WITH (' || array_to_string(listing.reloptions, ', ') || ')', listing.query, listing.condition);
    END LOOP;
END $$;

-- A statement runs in the unnamed portal or in one of a router's, and none of those is held.
CREATE OR REPLACE VIEW pg_catalog.pg_cursors AS
SELECT * FROM pg_catalog.pg_cursor() WHERE is_holdable OR name <> '' AND NOT starts_with(name, 'zoneproof ');
