-- Clients read shard 0's catalogs, so an index that only some shards have must show there, as invalid.

CREATE OR REPLACE FUNCTION zoneproof.stays_unfinished() RETURNS boolean
RETURN zoneproof.own_current_query() ~ '\n-- zoneproof: unfinished$';

-- LOCK can't name a materialized view, so that gets a command which takes the same lock and changes nothing.
CREATE OR REPLACE FUNCTION zoneproof.lock_indexed(indexed regclass, exclusively boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
    EXECUTE (SELECT CASE
        WHEN relkind IS DISTINCT FROM 'm' THEN format('LOCK ONLY %s IN %s EXCLUSIVE MODE', indexed, CASE WHEN exclusively THEN 'ACCESS' ELSE 'SHARE UPDATE' END)
        WHEN exclusively THEN format('ALTER MATERIALIZED VIEW %s OWNER TO %s', indexed, relowner::regrole)
        ELSE format('COMMENT ON MATERIALIZED VIEW %s IS %L', indexed, obj_description(indexed, 'pg_class')) END
    FROM (SELECT) AS one LEFT JOIN pg_class ON oid = indexed);
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.lock_indexed FROM PUBLIC;

-- Keeps an index on shard 0 invalid while a router builds or drops it on the others. This runs in
-- the statement's last transaction. No concurrent build sets indcheckxmin, so that marks a whole one.
CREATE OR REPLACE FUNCTION zoneproof.leave_unfinished(tag text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    built oid;
BEGIN
    IF NOT zoneproof.stays_unfinished() OR zoneproof.is_author() THEN
        RETURN;
    ELSIF tag = 'DROP INDEX' THEN
        RAISE SQLSTATE 'ZP0I1' USING MESSAGE = 'the index is left for a later DROP INDEX';
    END IF;
    SELECT objid INTO built FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'CREATE INDEX';
    IF NOT FOUND THEN
        RETURN;
    ELSIF current_setting('transaction_read_only')::boolean THEN
        RAISE SQLSTATE 'ZP0I2' USING MESSAGE = built;
    END IF;
    UPDATE pg_index SET indisvalid = false, indcheckxmin = true WHERE indexrelid = built AND indisvalid;
END $$;

-- A read-only build can't set that mark. It fails its last transaction instead, and the node calls this.
CREATE OR REPLACE FUNCTION zoneproof.mark_built(secret bytea, built text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    indexed regclass := (SELECT indrelid FROM pg_index WHERE indexrelid = built::oid);
BEGIN
    IF zoneproof.require_node(secret) AND indexed IS NOT NULL THEN
        PERFORM zoneproof.lock_indexed(indexed, exclusively => false);
        UPDATE pg_index SET indcheckxmin = true WHERE indexrelid = built::oid AND indisready AND NOT indisvalid;
    END IF;
END $$;

-- The last step of a build.
CREATE OR REPLACE FUNCTION zoneproof.finish_index_concurrently(target regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    indexed regclass := (SELECT indrelid FROM pg_index JOIN pg_class c ON c.oid = indrelid
        WHERE indexrelid = target AND pg_has_role(zoneproof.client_role(), relowner, 'USAGE'));
BEGIN
    PERFORM zoneproof.require_direct_call();
    IF indexed IS NULL THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of index %s', target);
    END IF;
    PERFORM zoneproof.lock_indexed(indexed, exclusively => false);
    UPDATE pg_index SET indisvalid = true, indcheckxmin = indisvalid AND indcheckxmin
    WHERE indexrelid = target AND indisready AND (indisvalid OR indcheckxmin);
    IF NOT FOUND THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('index %s is not built', target);
    END IF;
    UPDATE pg_class SET relhasindex = true WHERE oid = indexed; -- so that its queries are planned again
END $$;

-- A rewrite in a transaction block, or on a primary of an earlier release, has made an unfinished index valid.
-- A build that has finished it since has changed seen.
-- A rewrite sets indcheckxmin if old snapshots must not use the index, which must then be built again.
CREATE OR REPLACE FUNCTION zoneproof.withdraw_index(target regclass, seen xid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    indexed regclass := (SELECT indrelid FROM pg_index JOIN pg_class c ON c.oid = indrelid
        WHERE indexrelid = target AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = target)
            AND (pg_has_role(zoneproof.client_role(), relowner, 'USAGE') OR NOT indisunique AND has_table_privilege(zoneproof.client_role(), c.oid, 'MAINTAIN')
                -- Such a role gets only an index whose row a rebuild has changed.
                AND seen = (SELECT xmin FROM pg_class WHERE oid = target)
                AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = target AND xmin = seen)));
BEGIN
    PERFORM zoneproof.require_direct_call();
    IF indexed IS NOT NULL THEN
        PERFORM zoneproof.lock_indexed(indexed, exclusively => false);
        UPDATE pg_index SET indisvalid = false, indcheckxmin = NOT indcheckxmin WHERE indexrelid = target AND indisvalid AND xmin = seen;
        UPDATE pg_class SET relhasindex = true WHERE oid = indexed AND FOUND; -- so that its queries are planned again
    END IF;
END $$;

-- The key of the lock that keeps builds from beginning on shard 0 during a rebuild.
CREATE OR REPLACE FUNCTION zoneproof.rebuild_lock() RETURNS integer IMMUTABLE RETURN 0x7A700003;

-- Comes before maintenance that rebuilds a table, a schema or the database, and commits by itself. That would make an unfinished
-- index valid, but it passes over a dead one. A rewrite checks no uniqueness, and so leaves a unique one invalid anyway.
CREATE OR REPLACE FUNCTION zoneproof.set_aside_unfinished(secret bytea, scope text, target oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    unfinished record;
BEGIN
    IF NOT zoneproof.require_node(secret) OR zoneproof.shard_count() = 1 THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_lock_shared(zoneproof.rebuild_lock(), 0); -- until the backend is reset
    FOR unfinished IN
        WITH RECURSIVE family (member) AS (SELECT target UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = member)
        SELECT indexrelid, indrelid FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE indislive AND NOT indisvalid AND relkind IN ('r', 'm') AND CASE scope
                WHEN 'table' THEN NOT indisunique AND indrelid IN (TABLE family)
                WHEN 'all tables' THEN NOT indisunique
                WHEN 'schema' THEN relnamespace = target
                ELSE true END
            AND (has_table_privilege(zoneproof.client_role(), c.oid, 'MAINTAIN') OR pg_has_role(zoneproof.client_role(), 'pg_database_owner', 'USAGE')
                OR scope = 'schema' AND pg_has_role(zoneproof.client_role(), nspowner, 'USAGE')
                OR scope = 'table' AND has_table_privilege(zoneproof.client_role(), target, 'MAINTAIN'))
        ORDER BY indrelid
    LOOP
        PERFORM zoneproof.lock_indexed(unfinished.indrelid, exclusively => true); -- a query may still use one whose drop was interrupted
        UPDATE pg_index SET indislive = false, indisready = false WHERE indexrelid = unfinished.indexrelid AND NOT indisvalid;
        UPDATE pg_class SET relhasindex = true WHERE oid = unfinished.indrelid; -- so that all backends list its indexes again
    END LOOP;
END $$;

-- A build holds the lock for its first transaction, so a rebuild either sees its index or ends before there is one.
CREATE OR REPLACE FUNCTION zoneproof.await_rebuilds() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(zoneproof.rebuild_lock(), 0) WHERE zoneproof.stays_unfinished();
END $$;
