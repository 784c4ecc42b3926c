-- What the node calls on a client's backend for every request. The common paths
-- evaluate only simple expressions, which PL/pgSQL runs without the executor.

CREATE FUNCTION zoneproof.require_node(secret bytea) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.byteaeq(pg_catalog.sha256(secret), zoneproof.secret_digest()) IS NOT true THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the node may call this function';
    END IF;
END $$;

CREATE FUNCTION zoneproof.require_catalog(routed bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    committed bigint := zoneproof.catalog_version() - zoneproof.is_author()::integer;
BEGIN
    IF routed IS DISTINCT FROM committed THEN
        RAISE SQLSTATE 'ZP001' USING
            MESSAGE = format('the request was routed by catalog %s, but the shard has %s', routed, committed);
    END IF;
END $$;

CREATE FUNCTION zoneproof.has_written() RETURNS boolean
STABLE RETURN pg_current_xact_id_if_assigned() IS NOT NULL;

CREATE FUNCTION zoneproof.needs_a_look(routed bigint) RETURNS boolean
RETURN routed IS DISTINCT FROM zoneproof.catalog_version() OR zoneproof.may_have_strayed();

-- A backend takes in invalidations whenever it gets a new lock, so the version
-- is at least the one that was committed when the steps got theirs.
CREATE FUNCTION zoneproof.check_request(routed bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF zoneproof.needs_a_look(routed) THEN
        PERFORM zoneproof.require_catalog(routed);
        PERFORM zoneproof.refuse_strayed() WHERE zoneproof.may_have_strayed();
    END IF;
    RETURN zoneproof.has_written();
END $$;

-- DISCARD ALL, but for prepared statements and their plans. No temporary object
-- is ever committed.
CREATE FUNCTION zoneproof.reset() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RESET ROLE;
    RESET ALL;
    UNLISTEN *;
    DISCARD SEQUENCES;
    RETURN pg_catalog.pg_advisory_unlock_all() IS NULL;
END $$;

-- PL/pgSQL has a CLOSE of its own.
CREATE FUNCTION zoneproof.close_cursors() RETURNS void
LANGUAGE sql AS 'CLOSE ALL';

CREATE FUNCTION zoneproof.seal_writes(secret bytea, message bytea) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    done boolean := zoneproof.require_node(secret) IS NULL;
BEGIN
    IF zoneproof.may_have_changed_catalogs() THEN
        PERFORM zoneproof.refuse_uncoordinated();
    END IF;
    done := pg_catalog.pg_logical_emit_message(true, zoneproof.tag_prefix(), message) IS NULL;
    RETURN true;
END $$;

CREATE FUNCTION zoneproof.seal(routed bigint, secret bytea, message bytea) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    done boolean := zoneproof.close_cursors() IS NULL;
BEGIN
    IF zoneproof.check_request(routed) THEN
        RETURN zoneproof.seal_writes(secret, message);
    END IF;
    RETURN zoneproof.reset();
END $$;
