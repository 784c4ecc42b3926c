-- Lists each table with each sequence that its defaults draw from, and with zero if that list may not be whole.
-- The connection's search_path is pg_catalog. Objects from 16384 on were made after initdb.
WITH owned (relation, sequence) AS (
    SELECT refobjid, objid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
    WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND deptype = 'i'
), sources (relation, sequence) AS (
    TABLE owned
    UNION
    SELECT adrelid, refobjid FROM pg_attrdef a JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid JOIN pg_sequence ON seqrelid = refobjid
    WHERE refclassid = 'pg_class'::regclass
    UNION
    -- A partition's identity has its parent's sequence.
    SELECT attrelid, 0 FROM pg_attribute WHERE attidentity <> '' AND attrelid NOT IN (SELECT relation FROM owned)
    UNION
    -- A default depends only on a sequence that it has as a constant. Function 1574 is nextval.
    SELECT adrelid, 0 FROM pg_attrdef WHERE adbin::text ~ ':funcid 1574 (?![^{}]*:args [(][{]CONST )'
    UNION
    -- A user's function is never tame, but ours are.
    SELECT adrelid, 0 FROM pg_attrdef a JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid JOIN pg_proc p ON p.oid = refobjid
    WHERE refclassid = 'pg_proc'::regclass AND pronamespace = 'zoneproof'::regnamespace
)
SELECT relname::text, sequence FROM sources JOIN pg_class ON oid = relation WHERE relnamespace <> 'zoneproof'::regnamespace
