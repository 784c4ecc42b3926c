-- Describes each function to hazards.sql and to function_names.sql, which have this in the place of FUNCTIONS.
SELECT p.oid, proname, pronamespace, p.oid >= 16384 AS added,
    -- These are volatile, but leave nothing that a reset would clear.
    p.oid < 16384 AND lanname = 'internal' AND proname IN ('gen_random_uuid', 'uuidv4', 'uuidv7', 'clock_timestamp')
        OR coalesce(probin = '$libdir/uuid-ossp' AND prosrc = 'uuid_generate_v4' OR probin = '$libdir/pgcrypto' AND prosrc = 'pg_random_uuid', false) AS varies,
    -- Whatever changes a session or takes a transaction id is marked in one of
    -- the first two ways. Only for compiled code are the marks believed.
    provolatile = 'v' OR proparallel <> 's' OR (p.oid >= 16384 AND lanname NOT IN ('c', 'internal'))
        -- A wrapper needs the request's context.
        OR p.oid IN (SELECT objid FROM pg_depend WHERE objid < 16384 AND refobjid = to_regproc('zoneproof.tells_own')) AS effects
FROM pg_proc p JOIN pg_language l ON l.oid = prolang
