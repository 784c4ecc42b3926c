-- Says what users' functions can keep in a backend from one client to the next. See Code.
WITH functions AS (
    SELECT proname, provolatile, proconfig, lower(prosrc) AS source, count(*) OVER (PARTITION BY proname, proargtypes) AS copies
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND pronamespace <> 'zoneproof'::regnamespace
)
SELECT count(*) > 0,
    count(*) FILTER (WHERE provolatile = 'i') > 0,
    count(*) FILTER (WHERE source ~ '''[\s[({"]*(now|today|tomorrow|yesterday)\M[^(]') > 0,
    EXISTS (
        SELECT FROM functions, regexp_matches(source, '\mdeclare\M.*?\mbegin\M', 'g') AS declared, regexp_matches(declared[1], '\w+', 'g') AS word
        WHERE copies = 1 AND coalesce(proconfig::text, '') !~ 'search_path=' AND word[1] IN (
            SELECT lower(typname) FROM pg_type WHERE oid >= 16384 AND typnamespace <> 'zoneproof'::regnamespace GROUP BY 1 HAVING count(*) > 1))
FROM functions
