-- The columns of a Drawing. The connection's search_path is pg_catalog. Objects from 16384 on were made after initdb.
SELECT
    EXISTS (SELECT FROM pg_class WHERE relkind = 'S' AND relnamespace <> 'zoneproof'::regnamespace),
    EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE NOT tgisinternal AND pronamespace <> 'zoneproof'::regnamespace)
    OR EXISTS (SELECT FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1')
    OR EXISTS (SELECT FROM pg_constraint WHERE 'd' IN (confupdtype, confdeltype))
    OR EXISTS (
        SELECT FROM (
            SELECT conbin FROM pg_constraint WHERE oid >= 16384
            UNION ALL SELECT tgqual FROM pg_trigger
            UNION ALL SELECT adbin FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> ''
        ) AS expressions (tree), regexp_matches(tree::text, ':funcid (\d+)', 'g') AS called
        JOIN pg_proc p ON p.oid = called[1]::oid
        WHERE (provolatile = 'v' OR p.oid >= 16384) AND pronamespace <> 'zoneproof'::regnamespace)
