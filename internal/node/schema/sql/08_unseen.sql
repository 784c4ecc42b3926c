-- Catches what users' code did that neither a router nor an event trigger saw.
--
-- Each check has a cheap test on this backend's statistics counters, and an
-- exact one behind it. The counters may still include earlier transactions, so
-- they can only say that nothing happened.

CREATE OR REPLACE FUNCTION zoneproof.is_author() RETURNS boolean
STABLE RETURN EXISTS (SELECT FROM zoneproof.ddl WHERE author = zoneproof.own_pg_current_xact_id_if_assigned());

-- Event triggers miss roles, databases, REASSIGN OWNED, large objects, TRUNCATE,
-- and the table that EXPLAIN ANALYZE CREATE TABLE AS makes.
CREATE OR REPLACE FUNCTION zoneproof.may_have_changed_catalogs() RETURNS boolean
RETURN 0 < zoneproof.own_pg_stat_get_xact_tuples_inserted('pg_authid'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_updated('pg_authid'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_deleted('pg_authid'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_inserted('pg_auth_members'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_updated('pg_auth_members'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_deleted('pg_auth_members'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_inserted('pg_db_role_setting'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_updated('pg_database'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_inserted('pg_shdepend'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_inserted('pg_class'::regclass)
    + zoneproof.own_pg_stat_get_xact_tuples_updated('pg_class'::regclass);

CREATE OR REPLACE FUNCTION zoneproof.writes_of(catalogs regclass[]) RETURNS bigint STABLE
RETURN (SELECT sum(zoneproof.own_pg_stat_get_xact_tuples_inserted(c) + zoneproof.own_pg_stat_get_xact_tuples_updated(c) + zoneproof.own_pg_stat_get_xact_tuples_deleted(c))
    FROM unnest(catalogs) AS c);

-- Rises with each write of this backend's to what roles_digest covers. Only the end of a transaction can set it back.
CREATE OR REPLACE FUNCTION zoneproof.role_writes() RETURNS bigint STABLE
RETURN zoneproof.writes_of('{pg_authid,pg_auth_members,pg_db_role_setting,pg_database}');

-- The same for all that the fingerprint covers.
CREATE OR REPLACE FUNCTION zoneproof.catalog_writes() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN zoneproof.role_writes() + zoneproof.writes_of('{pg_shdepend,pg_class}');
END $$;

CREATE OR REPLACE FUNCTION zoneproof.roles_digest() RETURNS bytea
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET TimeZone = 'UTC' SET DateStyle = 'ISO' AS $$
BEGIN
    RETURN (SELECT sha256(convert_to(string_agg(fact, ' ' ORDER BY fact COLLATE "C"), 'UTF8')) FROM (
        SELECT r::text FROM pg_authid r
        UNION ALL SELECT m::text FROM pg_auth_members m
        UNION ALL SELECT s::text FROM pg_db_role_setting s
        UNION ALL SELECT (datname, datdba, datistemplate, datconnlimit, datacl)::text FROM pg_database
    ) AS facts (fact));
END $$;

-- Owners and grants are many, so their hashes are summed. The seed is secret, so that nobody can aim at a sum.
CREATE OR REPLACE FUNCTION zoneproof.fingerprint() RETURNS bytea
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = on AS $$
DECLARE
    seed constant bigint := (SELECT ddl.seed FROM zoneproof.ddl);
BEGIN
    RETURN zoneproof.roles_digest() || convert_to(concat(
        (SELECT sum(hashoidextended(objid, hashoidextended(refobjid, seed # ((classid::bigint << 32) + (objsubid::bigint << 8) + deptype::integer)))) FROM pg_shdepend), ' ',
        (SELECT sum(hashoidextended(oid, seed # relowner::bigint)) FROM pg_class WHERE relkind IN ('r', 'S', 'p', 'v', 'm') AND relnamespace <> 'zoneproof'::regnamespace)), 'UTF8');
END $$;

CREATE OR REPLACE FUNCTION zoneproof.refuse_uncoordinated() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
    PERFORM pg_stat_force_next_flush();
    IF (SELECT catalog_writes = zoneproof.catalog_writes() FROM zoneproof.ddl WHERE author = zoneproof.own_pg_current_xact_id_if_assigned()) THEN
        RETURN; -- nothing has changed since this transaction's last DDL
    ELSIF zoneproof.fingerprint() <> (SELECT fingerprint FROM zoneproof.ddl) THEN
        PERFORM zoneproof.refuse('the transaction changed roles, owners or tables on one shard alone',
            'Send DDL as a statement of its own, not from a function or EXPLAIN. Use bytea instead of large objects.');
    END IF;
    PERFORM zoneproof.refuse_lone_truncation(relid) FROM zoneproof.locked
    WHERE mode = 'AccessExclusiveLock' AND (sharded OR copied) AND zoneproof.shard_count() > 1 AND (
        SELECT relkind = 'r' AND zoneproof.is_own(xmin) AND zoneproof.missing_truncation_guard(oid) IS NOT NULL FROM pg_class WHERE oid = relid AND mode IS NOT NULL);
END $$;

-- A table that lives on shard 0 is empty on the others, so a function that read
-- it there would get a wrong answer. watch_unsharded writes this test, which is
-- constant unless there is both such a table and such a function.
CREATE OR REPLACE FUNCTION zoneproof.watch_unsharded() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- With more counters than this, the exact test is the cheaper one.
    most constant integer := 256;
    counters text[];
BEGIN
    SELECT array_agg(format('zoneproof.own_pg_stat_get_xact_numscans(%s::oid)', scanned)) INTO counters FROM (
        SELECT scanned FROM zoneproof.placements, zoneproof.reads_of(relid)
        WHERE key IS NULL AND NOT copied AND zoneproof.this_shard() <> 0 AND zoneproof.has_user_code() LIMIT most + 1) AS s (scanned);
    EXECUTE 'CREATE OR REPLACE FUNCTION zoneproof.may_have_scanned_unsharded() RETURNS boolean RETURN ' || CASE
        WHEN counters IS NULL THEN 'false'
        WHEN cardinality(counters) > most THEN 'true'
        ELSE '0 < ' || array_to_string(counters, ' + ')
    END;
END $$;

-- DDL locks such tables on every shard, so what follows it is audited instead.
CREATE OR REPLACE FUNCTION zoneproof.refuse_unsharded_scans() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_stat_force_next_flush();
    PERFORM zoneproof.refuse_read(relid, NULL, 'Use it in a statement of its own, not from a function or trigger, or shard it by the same key.')
    FROM zoneproof.locked WHERE NOT sharded AND NOT copied AND NOT zoneproof.is_author();
    RETURN true;
END $$;

-- The functions below surround dynamic SQL, which a router could not read. Its locks show what it used,
-- unless an exception handler dropped them. The sample in the setting zoneproof.sharded_reads shows it even then.

-- The memory that PostgreSQL takes for a string, with its chunk's header. One past 8 KiB gets a block of its own.
CREATE OR REPLACE FUNCTION zoneproof.allocated(string text) RETURNS bigint IMMUTABLE
RETURN CASE WHEN octet_length(string) >= 8192 THEN octet_length(string) / 8 * 8 + 56
    ELSE (SELECT 8 + min(1 << power) FROM generate_series(3, 13) AS power WHERE 1 << power > octet_length(string)) END;

-- The settings whose values a router compares, with the memory that each takes beside its value. It lists the custom ones.
CREATE OR REPLACE VIEW zoneproof.known_settings (name, overhead) AS
WITH listed AS MATERIALIZED (SELECT name, source, vartype FROM pg_settings)
SELECT name, 0::bigint FROM listed WHERE source = 'session' AND vartype = 'string'
UNION ALL
SELECT name, 264 + zoneproof.allocated(name)
FROM unnest(string_to_array(current_setting('zoneproof.customs', true), ',') || 'zoneproof.customs'::text) AS name
WHERE name NOT IN (SELECT lower(name) FROM listed) AND current_setting(name, true) IS NOT NULL;

-- PostgreSQL can't list custom settings, but each takes memory. This leaves in a setting how much
-- the unknown ones have gained since the last call.
--
-- A known one may hold a former value too, depending on how it was set. Once it is set again for the session,
-- it holds just its value and those that a rollback would restore. That works only if no function on the stack has
-- a SET clause. The backend ends with the transaction, so no local value outlasts that.
CREATE OR REPLACE FUNCTION zoneproof.weigh_settings() RETURNS void
BEGIN ATOMIC
    WITH known AS MATERIALIZED (
        SELECT coalesce(sum(overhead + zoneproof.allocated(set_config(name, current_setting(name), false))), 0) AS bytes FROM zoneproof.known_settings
    ), unknown AS MATERIALIZED ( -- the reference to known makes it come second
        SELECT (SELECT used_bytes - bytes FROM pg_get_backend_memory_contexts() WHERE name = 'GUCMemoryContext') AS bytes FROM known)
    SELECT set_config('zoneproof.settings_growth', (bytes - nullif(current_setting('zoneproof.settings_bytes', true), '')::bigint)::text, true),
        set_config('zoneproof.settings_bytes', bytes::text, true) FROM unknown;
    SELECT NULL::void;
END;

-- DDL locks and scans sharded tables on every shard. What dynamic SQL does with them later still shows.
CREATE OR REPLACE FUNCTION zoneproof.excuse_ddl() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('zoneproof.sharded_reads', zoneproof.sample_reads()::text, true),
        set_config('zoneproof.excused_locks', ARRAY(SELECT relid || mode FROM zoneproof.locked WHERE sharded)::text, true);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.prepare_for_unkeyed() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    library text;
BEGIN
    IF coalesce(current_setting('zoneproof.sharded_reads', true), '') = '' THEN
        PERFORM set_config('zoneproof.sharded_reads', zoneproof.sample_reads()::text, true);
        -- Whatever else would bring a setting does so before they are weighed.
        PERFORM set_config(name, NULL, true) FROM unnest('{zoneproof.keeps_to_shard,zoneproof.settings_growth,zoneproof.settings_bytes,zoneproof.set_constraints,zoneproof.asked_for_lock,zoneproof.ran_ddl}'::text[]) AS name;
        PERFORM set_config(name, current_setting(name, true), true)
        FROM unnest('{zoneproof.unwatched,zoneproof.excused_locks,zoneproof.new_uniques,zoneproof.added_columns,
            zoneproof.leveled,zoneproof.outdated_draws,zoneproof.audit,zoneproof.traced,zoneproof.traced_ddl}'::text[]) AS name;
        FOR library IN SELECT DISTINCT probin FROM zoneproof.functions JOIN pg_proc USING (oid) WHERE probin IS NOT NULL LOOP
            EXECUTE format('LOAD %L', library);
        END LOOP;
    END IF;
    PERFORM zoneproof.excuse_ddl() WHERE zoneproof.is_author();
END $$;

CREATE OR REPLACE FUNCTION zoneproof.refuse_sharded_use() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- A statement's own text locks the views of counters even if a router has gathered them, so those tell nothing.
    PERFORM zoneproof.refuse(format('%s would describe one shard alone in a transaction with dynamic SQL', relname), 'Use it in a statement of its own.')
    FROM pg_locks JOIN pg_class c ON c.oid = relation
    WHERE pid = zoneproof.backend_pid() AND relnamespace = 'pg_catalog'::regnamespace AND relkind = 'v' AND (relname = 'pg_stat_activity'
        OR zoneproof.shard_count() > 1 AND starts_with(relname, 'pg_stat') AND relname !~ '^pg_stat(io)?_((user|all)_(tables|indexes)|database)$');
    IF zoneproof.shard_count() > 1 THEN
        PERFORM zoneproof.refuse_read(relid, reader, 'It would see one shard''s rows. Use static SQL, or EXECUTE of a literal with USING.') FROM (
            SELECT relid, 'a statement that names no key ran dynamic SQL in a transaction that' FROM zoneproof.locked
            WHERE sharded AND (relid || mode = ANY (nullif(current_setting('zoneproof.excused_locks', true), '')::text[])) IS NOT true
            UNION ALL
            SELECT relid, 'a statement that names no key ran dynamic SQL that'
            FROM nullif(current_setting('zoneproof.sharded_reads', true), '') AS sample, zoneproof.read_since(sample::jsonb) WHERE sample IS NOT NULL AND sharded
        ) AS used (relid, reader);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.watch_unkeyed() RETURNS void SECURITY DEFINER
BEGIN ATOMIC
    SELECT zoneproof.prepare_for_unkeyed();
    SELECT zoneproof.weigh_settings();
END;

CREATE OR REPLACE FUNCTION zoneproof.check_unkeyed() RETURNS void SECURITY DEFINER
BEGIN ATOMIC
    SELECT zoneproof.weigh_settings();
    SELECT zoneproof.refuse_sharded_use();
    SELECT zoneproof.distrust_triggers();
END;

REVOKE EXECUTE ON FUNCTION zoneproof.weigh_settings, zoneproof.excuse_ddl, zoneproof.prepare_for_unkeyed, zoneproof.refuse_sharded_use FROM PUBLIC;

-- What is too slow for every reset.
CREATE OR REPLACE FUNCTION zoneproof.scrub() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    left_behind text;
BEGIN
    FOR left_behind IN SELECT name FROM pg_prepared_statements WHERE from_sql LOOP
        EXECUTE format('DEALLOCATE %I', left_behind);
    END LOOP;
    PERFORM setseed(hashtextextended(gen_random_uuid()::text, 0) / 2 ^ 63);
END $$;
