-- Lists the names that matter to a Judge, but for those of functions, and an empty
-- name if a statement could reach a function with effects and not name it. The connection's
-- search_path is pg_catalog. Objects from 16384 on were made after initdb.
WITH RECURSIVE functions AS NOT MATERIALIZED (FUNCTIONS
), unnamed (function) AS (
    SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384
    UNION ALL
    SELECT castfunc FROM pg_cast WHERE oid >= 16384
    UNION ALL
    -- A domain's check runs whenever a literal or a parameter takes its type.
    SELECT (regexp_matches(conbin::text, ':funcid (\d+)', 'g'))[1]::oid FROM pg_constraint WHERE contypid <> 0 AND oid >= 16384
    UNION ALL
    -- The planner evaluates parts of indexes, constraints, statistics and
    -- partition keys. The classes left out are run only by a write, or by name.
    SELECT refobjid FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
    WHERE refclassid = 'pg_proc'::regclass AND objid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace
        AND classid <> ALL (ARRAY['pg_trigger', 'pg_event_trigger', 'pg_attrdef', 'pg_rewrite', 'pg_policy', 'pg_proc']::regclass[])
), triggers AS (
    -- The body is null if the trigger has effects whatever that says.
    SELECT tgrelid, CASE WHEN lanname = 'plpgsql' AND NOT tgdeferrable AND pronamespace <> 'zoneproof'::regnamespace
        AND NOT EXISTS (SELECT FROM unnest(proconfig) AS clause WHERE clause !~ '^search_path=') THEN prosrc END AS body
    FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
    WHERE NOT tgisinternal AND tgfoid IS DISTINCT FROM to_regproc('zoneproof.refuse_oversized')
        AND tgfoid IS DISTINCT FROM to_regproc('zoneproof.never_called') AND tgfoid IS DISTINCT FROM to_regproc('zoneproof.before_truncate')
), stored (relation, draws) AS (
    -- A write to these makes calls that it doesn't name. Zero stands for any table.
    SELECT relation, is_default AND oid = 'nextval(regclass)'::regprocedure FROM (
        SELECT adrelid, adbin, true FROM pg_attrdef
        UNION ALL SELECT conrelid, conbin, false FROM pg_constraint WHERE conrelid <> 0 AND oid >= 16384
        UNION ALL SELECT tgrelid, tgqual, false FROM pg_trigger
        UNION ALL SELECT 0, typdefaultbin, false FROM pg_type WHERE oid >= 16384
    ) AS expressions (relation, tree, is_default), regexp_matches(tree::text, ':funcid (\d+)', 'g') AS called,
        LATERAL (SELECT * FROM functions WHERE oid = called[1]::oid OFFSET 0) AS one -- which looks up only these
    WHERE effects AND NOT varies AND pronamespace <> 'zoneproof'::regnamespace
    UNION ALL
    SELECT attrelid, true FROM pg_attribute WHERE attidentity <> ''
), links (written, reached, copies) AS (
    -- A write to one table may go on to the other, and may take a value along.
    SELECT unnest(ARRAY[inhparent, inhrelid]), unnest(ARRAY[inhrelid, inhparent]), true FROM pg_inherits
    UNION ALL
    SELECT confrelid, conrelid, confupdtype = 'c' FROM pg_constraint WHERE contype = 'f' AND concat(confupdtype, confdeltype) ~ '[^ar]'
), hooks (relation, kind, body) AS (
    (SELECT tgrelid, 'trigger', body FROM triggers
    UNION ALL SELECT ev_class, 'written', NULL FROM pg_rewrite WHERE ev_type <> '1' -- pg_settings has such a rule too
    UNION ALL SELECT relation, 'written', NULL FROM stored WHERE NOT draws
    UNION ALL SELECT oid, 'written', NULL FROM pg_class WHERE oid >= 16384 AND 0 IN (SELECT relation FROM stored)
    -- SET DEFAULT may also give a row another shard key than its statement names (rule 30).
    UNION ALL SELECT conrelid, 'written', NULL FROM pg_constraint WHERE 'd' IN (confupdtype, confdeltype))
    UNION
    SELECT written, kind, body FROM hooks JOIN links ON reached = relation
), names (kind, name) AS (
    SELECT 'relation', relname FROM pg_class
    WHERE oid >= 16384 AND relnamespace <> 'zoneproof'::regnamespace AND (relkind IN ('v', 'f') OR relrowsecurity)
        OR relkind = 'v' AND starts_with(relname, 'pg_stat') -- which call wrappers
    UNION
    SELECT 'numbered', relname FROM pg_class JOIN stored ON relation = oid WHERE draws AND relnamespace <> 'zoneproof'::regnamespace
    UNION
    -- These may read text as a time, or tell one.
    SELECT 'clock', typname FROM pg_type WHERE oid >= 16384 AND typtype IN ('d', 'r', 'm')
    UNION
    SELECT 'clock', relname FROM pg_class WHERE relkind = 'v' AND starts_with(relname, 'pg_')
    UNION
    -- An operator may stand for such a function, as hstore's #= does.
    SELECT 'clock operator', oprname FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode
    WHERE o.oid >= 16384 AND (proname ~ 'populate_record' OR p.oid < 16384 AND provolatile = 's')
    UNION
    SELECT 'unnamed', '' FROM unnamed WHERE (SELECT effects FROM functions WHERE oid = function)
)
SELECT kind, name::text, places, body FROM (
    SELECT kind, name, 0::bigint, NULL FROM names
    UNION ALL
    SELECT kind, relname, 0, body FROM hooks JOIN pg_class ON oid = relation WHERE relnamespace <> 'zoneproof'::regnamespace
    UNION ALL
    -- The first bit is the session's. Tables between which a value can pass unseen share the second.
    SELECT 'place', relname, CASE WHEN relkind IN ('S', 'v') THEN -1
        WHEN oid IN (SELECT unnest(ARRAY[written, reached]) FROM links WHERE copies) THEN 2
        ELSE 4::bigint << (row_number() OVER (PARTITION BY relkind ORDER BY oid) % 62)::integer END, NULL
    FROM pg_class WHERE CASE WHEN relkind IN ('S', 'v') THEN relnamespace <> 'information_schema'::regnamespace
        ELSE relkind IN ('r', 'p') AND oid >= 16384 AND relnamespace <> 'zoneproof'::regnamespace END
) AS meanings (kind, name, places, body)
ORDER BY kind = 'trigger' -- whose bodies are judged by the other names
