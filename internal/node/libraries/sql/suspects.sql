-- Lists all that a drifted collation may have shaped: a description, its table, and an index to rebuild, a condition that no row may meet or a foreign key.
-- Users' functions and types may hide any collation, so they count too.
-- A partition's bounds have none of those, since writing out their condition runs the code of its parents' keys (rule 18).
WITH drifted (oid) AS MATERIALIZED (
    SELECT oid FROM pg_collation WHERE collversion <> coalesce(pg_collation_actual_version(oid), '')
    UNION ALL SELECT 'pg_catalog.default'::regcollation FROM pg_database WHERE datcollversion IS DISTINCT FROM pg_database_collation_actual_version(oid)
), opaque_types (oid) AS (
    SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype <> 'e' OR typtype = 'p' AND typname <> 'anyenum'
        OR typname IN ('jsonb', '_jsonb') AND 'pg_catalog.default'::regcollation IN (TABLE drifted)
), opaque_classes (oid) AS (
    SELECT oid FROM pg_opclass WHERE oid >= 16384 OR opcintype IN (TABLE opaque_types)
), trees (catalog, oid, tree) AS (
    SELECT 'index', indexrelid, concat(indexprs, indpred) FROM pg_index WHERE indexrelid >= 16384
    UNION ALL SELECT 'check', oid, conbin::text FROM pg_constraint WHERE oid >= 16384 AND convalidated AND NOT starts_with(conname, 'zoneproof_')
    UNION ALL SELECT 'default', oid, adbin::text FROM pg_attrdef
    UNION ALL SELECT 'key', partrelid, partexprs::text FROM pg_partitioned_table
), shaped (catalog, oid) AS (
    SELECT catalog, trees.oid FROM trees, regexp_matches(tree COLLATE "C", ':(collOid|[a-z]*collid|[a-z]*funcid|vartype) ([0-9]+)', 'g') AS found
    WHERE CASE
        WHEN found[1] = 'vartype' THEN found[2]::oid IN (TABLE opaque_types)
        WHEN found[1] LIKE '%funcid' THEN found[2]::oid IN (SELECT oid FROM pg_proc
            WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace
                OR proname ~ '^ts_|tsvector|tsquery' AND to_regcollation('zoneproof.libc') IN (TABLE drifted))
        ELSE found[2]::oid IN (TABLE drifted) END
    UNION SELECT 'index', indexrelid FROM pg_index
    WHERE indexrelid >= 16384 AND (indcollation::oid[] && ARRAY(TABLE drifted) OR indclass::oid[] && ARRAY(TABLE opaque_classes))
    UNION SELECT 'key', partrelid FROM pg_partitioned_table
    WHERE partcollation::oid[] && ARRAY(TABLE drifted) OR partclass::oid[] && ARRAY(TABLE opaque_classes)
), suspects (what, relid, index, condition) AS (
    SELECT format('index %s', indexrelid::regclass), indrelid, indexrelid::regclass, NULL
    FROM shaped JOIN pg_index ON (catalog, oid) = ('index', indexrelid) WHERE indisready
    UNION ALL SELECT format('constraint %I of %s', conname, conrelid::regclass), conrelid, NULL, format('NOT (%s)', pg_get_expr(conbin, conrelid))
    FROM shaped JOIN pg_constraint USING (oid) WHERE catalog = 'check' AND conrelid <> 0
    UNION ALL SELECT format('the domain of column %I of %s', attname, attrelid::regclass), attrelid, NULL,
        format('num_nulls(%I::%s::%s) > 1', attname, format_type(pg_basetype(atttypid), -1), atttypid::regtype) -- the cast fails
    FROM pg_attribute WHERE attrelid >= 16384 AND NOT attisdropped AND atttypid <> pg_basetype(atttypid) AND pg_basetype(atttypid) IN (
        SELECT pg_basetype(contypid) FROM shaped JOIN pg_constraint USING (oid) WHERE catalog = 'check')
    UNION ALL SELECT format('the ranges or domains in column %I of %s', attname, attrelid::regclass), attrelid, NULL,
        format('%I::text COLLATE "C" <> %1$I::text::%s::text COLLATE "C"', attname, format_type(pg_basetype(atttypid), -1)) -- reading a text checks all of those
    FROM pg_attribute WHERE attrelid >= 16384 AND atttypid >= 16384 AND NOT attisdropped AND EXISTS (
        SELECT FROM zoneproof.members_of(pg_basetype(atttypid)) WHERE member IN (
            SELECT contypid FROM shaped JOIN pg_constraint USING (oid) WHERE catalog = 'check'
            UNION ALL SELECT rngtypid FROM pg_range WHERE rngcollation IN (TABLE drifted) OR rngsubtype IN (TABLE opaque_types)))
    UNION ALL SELECT format('generated column %I of %s', attname, attrelid::regclass), attrelid, NULL,
        format('%I::text COLLATE "C" IS DISTINCT FROM (%s)::%s::text COLLATE "C"', attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
    FROM shaped JOIN pg_attrdef USING (oid) JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE catalog = 'default' AND attgenerated = 's'
    UNION SELECT format('the bounds of partition %s', relid), relid, NULL, NULL
    FROM shaped, pg_partition_tree(oid) WHERE catalog = 'key' AND isleaf
)
SELECT what, relid::regclass, index, (SELECT indisvalid FROM pg_index WHERE indexrelid = index), condition, foreign_key
FROM (
    SELECT *, NULL::oid AS foreign_key FROM suspects
    -- Under a deterministic collation, only the same bytes are equal.
    UNION ALL SELECT format('foreign key %I of %s', conname, conrelid::regclass), conrelid, NULL, NULL, key.oid
    FROM pg_constraint AS key JOIN pg_index ON indexrelid = conindid
    WHERE contype = 'f' AND convalidated
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = key.conparentid AND confrelid <> key.confrelid) -- PostgreSQL's entry for a parent's partition
        AND (indcollation::oid[] && ARRAY(SELECT oid FROM drifted JOIN pg_collation USING (oid) WHERE NOT collisdeterministic)
            OR indclass::oid[] && ARRAY(TABLE opaque_classes) AND EXISTS (
                SELECT FROM pg_attribute, zoneproof.members_of(atttypid) JOIN pg_type ON oid = member
                WHERE attrelid = confrelid AND attnum = ANY (confkey) AND typcollation <> 0))
) AS listed JOIN pg_class ON oid = relid WHERE relkind = 'r' OR relkind = 'm' AND index IS NOT NULL
ORDER BY foreign_key IS NOT NULL, index IS NOT NULL, what COLLATE "C" -- a foreign key's test reads the rebuilt indexes
