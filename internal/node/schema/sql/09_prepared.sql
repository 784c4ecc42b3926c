-- Lists the tables in which a prepared transaction can change what a statement finds
-- (rule 19). Its locks show which it has written, by whatever code. A statement also reads
-- those without naming them: as partitions or children, and to check a foreign key.
--
-- One that has written nothing gets a row with no table. One with DDL gets none.
CREATE OR REPLACE FUNCTION zoneproof.affected_tables() RETURNS TABLE (gid text, catalog bigint, schema_name name, table_name name)
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    WITH RECURSIVE held AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid IS NULL),
    part AS (SELECT x.gid, own.virtualtransaction FROM pg_prepared_xacts x JOIN held own ON own.transactionid = x.transaction),
    written AS (
        SELECT part.gid, held.relation FROM part JOIN held USING (virtualtransaction)
        WHERE held.locktype = 'relation' AND held.mode NOT IN ('AccessShareLock', 'RowShareLock')
    ),
    link (a, b, is_key) AS (
        SELECT inhrelid, inhparent, false FROM pg_inherits
        UNION ALL SELECT conrelid, confrelid, true FROM pg_constraint WHERE contype = 'f'
    ),
    affected (gid, relation, by_key) AS (
        SELECT gid, relation, false FROM written
        UNION
        SELECT affected.gid, both_ways.b, by_key OR is_key
        FROM affected JOIN (TABLE link UNION ALL SELECT b, a, is_key FROM link) both_ways ON both_ways.a = relation
        WHERE NOT (by_key AND is_key)
    )
    SELECT part.gid, (SELECT version FROM zoneproof.ddl), n.nspname, c.relname
    FROM part LEFT JOIN affected USING (gid) LEFT JOIN pg_class c ON c.oid = relation LEFT JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE part.gid NOT IN (SELECT gid FROM written WHERE relation = 'zoneproof.ddl'::regclass)
$$;

REVOKE ALL ON FUNCTION zoneproof.affected_tables FROM PUBLIC;
