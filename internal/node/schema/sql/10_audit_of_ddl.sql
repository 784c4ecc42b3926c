-- Each shard runs the code of DDL on its own rows. So each command is audited (08_audit.sql), and may scan only what PostgreSQL itself must.

-- Whether this transaction wrote a row of a catalog, no earlier than one of its commands. No other DDL runs beside it.
CREATE OR REPLACE FUNCTION zoneproof.written_since(author xid, command cid, start bigint) RETURNS boolean STABLE
RETURN age(author) <= 0 AND command::text::bigint >= start;

CREATE OR REPLACE FUNCTION zoneproof.begin_ddl_audit() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sample jsonb;
BEGIN
    PERFORM zoneproof.require_permit('');
    sample := zoneproof.sample_reads();
    PERFORM zoneproof.set_config('zoneproof.audit', (sample || jsonb_build_object('start', cmin::text::bigint, 'roles', zoneproof.role_writes(),
        'scans', (SELECT jsonb_object_agg(id, zoneproof.own_pg_stat_get_xact_numscans(id::oid)) FROM jsonb_object_keys(sample) AS id)))::text, true)
    FROM zoneproof.ddl WHERE repair IS NULL AND zoneproof.shard_count() > 1;
END $$;

-- Whether a table has had more scans than ALTER TABLE makes itself: some passes, and two at most for each index that it builds.
-- Locks would not tell, since a serial or a constraint's comment takes the same as a query.
CREATE OR REPLACE FUNCTION zoneproof.scanned_by_code(relation oid, passes integer, scans jsonb, start bigint) RETURNS boolean STABLE
RETURN (SELECT sum(zoneproof.own_pg_stat_get_xact_numscans(scanned) - coalesce((scans -> scanned::text)::bigint, 0)) > passes + 2 * count(built.oid)
        AND bool_or((SELECT indisexclusion FROM pg_index WHERE indexrelid = built.oid)) IS NOT true -- such a one is searched for each row
    FROM zoneproof.reads_of(relation) LEFT JOIN pg_class built ON built.oid = scanned AND relkind = 'i' AND zoneproof.written_since(built.xmin, built.cmin, start));

CREATE OR REPLACE FUNCTION zoneproof.rewritten_since(relation oid, start bigint) RETURNS boolean STABLE
RETURN EXISTS (SELECT FROM zoneproof.rewritten WHERE relid = relation AND zoneproof.written_since(xmin, cmin, start));

-- Whether one of some tables has got a column of a domain whose default calls a user's function. No router reads that for DDL.
CREATE OR REPLACE FUNCTION zoneproof.took_unread_default(tables oid[], start bigint) RETURNS boolean STABLE
RETURN EXISTS (SELECT FROM pg_depend d JOIN pg_type t ON (t.tableoid, t.oid) = (refclassid, refobjid)
    WHERE classid = 'pg_class'::regclass AND objid = ANY (tables) AND objsubid > 0 AND zoneproof.written_since(d.xmin, d.cmin, start)
        AND zoneproof.calls(zoneproof.calls_in(typdefaultbin)) IS NOT NULL);

-- Some tables, with their ancestors and all the descendants of those.
CREATE OR REPLACE FUNCTION zoneproof.with_kin(tables oid[]) RETURNS oid[] STABLE
RETURN ARRAY(WITH RECURSIVE kin (id) AS (
    SELECT unnest(tables)
    UNION SELECT other FROM kin, LATERAL (SELECT inhparent FROM pg_inherits WHERE inhrelid = id UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = id) AS next (other))
    TABLE kin);

-- The tables that the running command is about: those that it names, and those that have its type. A detached partition is named by its new row.
CREATE OR REPLACE FUNCTION zoneproof.subjects_of_command(start bigint) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN zoneproof.with_kin(ARRAY(
        WITH RECURSIVE named (class, id) AS (
            SELECT classid, objid FROM pg_event_trigger_ddl_commands()
            UNION SELECT classid, objid FROM named JOIN pg_depend ON refclassid = class AND refobjid = id
            WHERE class = 'pg_type'::regclass AND classid IN ('pg_type'::regclass, 'pg_class'::regclass))
        SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = id), id) FROM named WHERE class = 'pg_class'::regclass
        UNION SELECT id FROM unnest(zoneproof.altered()) AS id WHERE (SELECT zoneproof.written_since(xmin, cmin, start) FROM pg_class WHERE oid = id)));
END $$;

-- Both ends of the foreign keys that it may have checked. Detaching a partition checks those that refer to its table.
CREATE OR REPLACE FUNCTION zoneproof.joined_by_command(subjects oid[], start bigint) RETURNS oid[] STABLE
RETURN zoneproof.with_kin(ARRAY(
    SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint WHERE contype = 'f' AND (conrelid = ANY (subjects) OR confrelid = ANY (subjects))
        AND (convalidated AND zoneproof.written_since(xmin, cmin, start)
            OR confrelid = ANY (subjects) AND (SELECT relkind = 'p' FROM pg_class WHERE oid = confrelid) AND conrelid IN (SELECT unnest(zoneproof.altered())))));

CREATE OR REPLACE FUNCTION zoneproof.end_ddl_audit(tag text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
DECLARE
    sample constant jsonb := nullif(zoneproof.own_current_setting('zoneproof.audit', true), '');
    start constant bigint := sample -> 'start';
    scanned oid[];
    subjects oid[];
    joined oid[];
    unread boolean;
    traced boolean;
BEGIN
    PERFORM zoneproof.require_permit('');
    IF start IS NULL THEN
        RETURN;
    END IF;
    PERFORM zoneproof.set_config('zoneproof.audit', '', true);
    PERFORM zoneproof.refuse('DDL that runs code which changes roles is not supported', 'It would change them on some shards alone. Send each change as a statement of its own.')
    WHERE tag <> 'DROP OWNED' AND zoneproof.role_writes() > (sample -> 'roles')::bigint;
    -- An extension's script runs alike on every shard, and fills its own tables.
    scanned := ARRAY(SELECT relid FROM zoneproof.read_since(sample) WHERE tag NOT LIKE '% EXTENSION');
    IF scanned = '{}' THEN
        RETURN;
    END IF;
    subjects := zoneproof.subjects_of_command(start);
    -- No counter says which part of a command has read a table. So beside such a default, no other part excuses any.
    unread := tag = 'ALTER TABLE' AND zoneproof.took_unread_default(subjects, start);
    joined := CASE WHEN unread THEN '{}' ELSE zoneproof.joined_by_command(subjects, start) END;
    traced := NOT unread AND zoneproof.own_current_setting('zoneproof.traced_ddl', true) IS NOT DISTINCT FROM 'on';
    PERFORM zoneproof.refuse_read(relid, 'the code of DDL', 'Every shard would run it on its own rows. Change the schema first, and then the rows.')
    FROM unnest(scanned) AS id JOIN zoneproof.placements ON relid = id WHERE relid <> ALL (joined) AND NOT (traced AND key IS NOT NULL)
        AND (relid <> ALL (subjects) OR tag = 'ALTER TABLE' AND zoneproof.has_user_code()
            AND zoneproof.scanned_by_code(relid, (NOT unread OR zoneproof.rewritten_since(relid, start))::integer, sample -> 'scans', start))
        -- What is computed for an unsharded table off shard 0 goes into no row.
        AND (key IS NOT NULL OR EXISTS (SELECT FROM zoneproof.placements p WHERE p.relid = ANY (subjects) AND (p.key IS NOT NULL OR p.copied)));
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.subjects_of_command FROM PUBLIC;
