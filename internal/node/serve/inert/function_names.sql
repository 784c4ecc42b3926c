-- Lists the names of functions that matter to a Judge, in the form of hazards.sql.
SELECT CASE WHEN varies THEN 'varies' ELSE 'function' END, proname::text, 0::bigint, NULL FROM (FUNCTIONS) AS functions WHERE effects OR added
UNION
-- These may read text as a time, or tell one.
SELECT 'clock', proname::text, 0, NULL FROM pg_proc WHERE provolatile = 's' AND proname LIKE ANY ('{pg\\_%,%populate\\_record%,%\\_in,%\\_recv}')
