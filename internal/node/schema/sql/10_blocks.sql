-- Migrations wrap DDL in a DO block to make it conditional. A router sends such a
-- block to every shard as DDL, and then checks that all took the same branches.

-- The block's must be the only frame of code. No function's can end so, since its
-- name is followed by its arguments.
CREATE OR REPLACE FUNCTION zoneproof.is_in_block(callers text) RETURNS boolean
RETURN callers ~ '\nPL/pgSQL function inline_code_block line [0-9]+ at (SQL statement|EXECUTE)$'
    AND regexp_count(callers, '(^|\n)(PL/pgSQL|SQL) function ') = 1;

-- Follows each piece of DDL, and reports whether it was a block's own and not a repair.
CREATE OR REPLACE FUNCTION zoneproof.note_block_ddl(callers text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE zoneproof.block_ddl SET digest = sha256(digest || convert_to(callers, 'UTF8'))
    FROM zoneproof.ddl
    WHERE permitted AND zoneproof.is_author() AND repair IS NULL AND zoneproof.is_in_block(callers);
    RETURN FOUND;
END $$;

-- Event triggers don't see roles, keys and grants on the database.
CREATE OR REPLACE FUNCTION zoneproof.branches_taken() RETURNS text
STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT encode(sha256(digest || convert_to(concat(
    (SELECT string_agg((rolname, rolinherit, rolcreaterole, rolcanlogin, rolconnlimit)::text, ' ' ORDER BY rolname) FROM pg_authid),
    (SELECT datacl FROM pg_database, acldefault('d', datdba) AS usual -- which only a shard that has joined spells out
    WHERE datname = current_database() AND NOT (datacl @> usual AND datacl <@ usual)),
    (SELECT string_agg(t, ' ' ORDER BY t COLLATE "C") FROM zoneproof.placements LEFT JOIN pg_attribute ON (attrelid, attnum) = (relid, key),
        format('%s %s', relid::regclass, attname) t),
    (SELECT string_agg(m, ' ' ORDER BY m COLLATE "C") FROM pg_auth_members, format('%s %s', roleid::regrole, member::regrole) m)
), 'UTF8')), 'hex') FROM zoneproof.block_ddl);

-- A router compares the shards' keys of a new unique index after the block, which may have undone or dropped it by then.
-- So this reports their digests as soon as it is made, unless they are too many, or the role can't list them.
CREATE OR REPLACE FUNCTION zoneproof.report_new_keys() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    most constant integer := 500000 / zoneproof.shard_count();
    id integer;
    digests text;
BEGIN
    FOR id IN
        SELECT number[1] FROM regexp_matches(current_setting('zoneproof.new_uniques'), '[0-9]+', 'g') AS number
        WHERE zoneproof.shard_count() > 1 AND zoneproof.own_current_query() ~* 'exception|drop|type'
    LOOP
        BEGIN
            SELECT concat(string_agg(encode(substr(zoneproof.key_digest(id, key), 1, 8), 'hex'), '')) INTO digests
            FROM (SELECT key FROM zoneproof.list_keys(id) WHERE key IS NOT NULL LIMIT most + 1) AS listed HAVING count(*) <= most;
            PERFORM zoneproof.oblige('k', id, digests) WHERE FOUND;
        EXCEPTION WHEN OTHERS OR assert_failure THEN
        END;
    END LOOP;
END $$;
