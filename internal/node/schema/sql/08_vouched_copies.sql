-- A vouch that accepts a loss may leave this shard's copy of a reference table behind the others. So the shard
-- refuses to use that copy until a router has found all of them equal. Two constants map OIDs to the time of a loss:
--   doubted_copies    is set by a new primary, which could not wait for prepared DDL that had changed it
--   compared_copies   is set by DDL, and has the doubts that are over

CREATE OR REPLACE FUNCTION zoneproof.doubts_copies() RETURNS boolean
RETURN NOT zoneproof.doubted_copies() <@ zoneproof.compared_copies();

CREATE OR REPLACE FUNCTION zoneproof.is_doubted(relid oid) RETURNS boolean
RETURN coalesce(zoneproof.doubted_copies() -> relid::text <> coalesce(zoneproof.compared_copies() -> relid::text, 'null'), false);

-- DDL may still alter or drop such a table.
CREATE OR REPLACE FUNCTION zoneproof.refuse_doubted_copies() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
BEGIN
    PERFORM zoneproof.refuse(format('a vouch may have lost writes to shard %s''s copy of the reference table %s', zoneproof.this_shard(), relation::regclass),
        format('Compare its copies with SELECT zoneproof.reference_table(%L).', relation::regclass))
    FROM zoneproof.own_locks WHERE zoneproof.is_doubted(relation) GROUP BY relation
    HAVING CASE WHEN bool_or(mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')) THEN NOT zoneproof.is_author() ELSE true END;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.end_doubt(relid oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF zoneproof.is_doubted(relid) THEN
        PERFORM zoneproof.define_constant('compared_copies',
            zoneproof.compared_copies() || jsonb_build_object(relid, zoneproof.doubted_copies() -> relid::text));
    END IF;
END $$;

-- Whether a superuser's own session is repeating DDL that a vouch has lost, on this shard alone.
CREATE OR REPLACE FUNCTION zoneproof.repeats_lost_ddl() RETURNS boolean
STABLE RETURN (SELECT rolsuper FROM pg_roles WHERE rolname = session_user);

REVOKE EXECUTE ON FUNCTION zoneproof.end_doubt FROM PUBLIC;
