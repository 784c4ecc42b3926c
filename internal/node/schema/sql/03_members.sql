-- What a type holds.

-- True of the commonest types that hold no other. It spares them a query.
CREATE OR REPLACE FUNCTION zoneproof.is_plain(type oid) RETURNS boolean IMMUTABLE
RETURN type = ANY ('{0,bool,bpchar,bytea,date,float4,float8,inet,int2,int4,int8,interval,json,jsonb,numeric,text,time,timestamp,timestamptz,trigger,uuid,varchar,void}'::regtype[]::oid[]);

-- Row_name is the type's own if it is a row.
CREATE OR REPLACE FUNCTION zoneproof.parts_of(type oid) RETURNS TABLE (part oid, row_name name, ranged boolean)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t record;
BEGIN
    SELECT typname, typtype, typrelid, greatest(typbasetype, typelem) AS held INTO t FROM pg_type WHERE oid = type;
    IF t.held <> 0 THEN
        RETURN QUERY SELECT t.held, NULL::name, false;
    ELSIF t.typtype = 'c' AND type >= 16384 THEN
        RETURN QUERY SELECT atttypid, t.typname, false FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0;
    ELSIF t.typtype IN ('r', 'm') THEN
        RETURN QUERY SELECT rngsubtype, NULL::name, true FROM pg_range WHERE type IN (rngtypid, rngmultitypid);
    END IF;
END $$;

-- A type and all that it holds, each with the name of the outermost row on the way to it, and whether a range lies on that way.
CREATE OR REPLACE FUNCTION zoneproof.members_of(type oid) RETURNS TABLE (member oid, row_name name, ranged boolean)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE held (member, row_name, ranged) AS (
        SELECT type, NULL::name, false
        UNION
        SELECT p.part, coalesce(held.row_name, p.row_name), held.ranged OR p.ranged
        FROM held, zoneproof.parts_of(held.member) p WHERE NOT zoneproof.is_plain(held.member))
    TABLE held;
END $$;

-- How a type spells the OIDs that it holds, which differ between shards: as an 'object', by its name, or as a 'number'.
-- A 'row' has an object in one of its fields.
CREATE OR REPLACE FUNCTION zoneproof.oid_form(type oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF zoneproof.is_plain(type) THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT min(CASE WHEN row_name IS NOT NULL THEN 'row' WHEN member = 'oid'::regtype THEN 'number' ELSE 'object' END)
        FROM zoneproof.members_of(type) WHERE NOT ranged AND (member = 'oid'::regtype AND row_name IS NULL OR member = ANY (
            '{regclass,regcollation,regconfig,regdictionary,regnamespace,regoper,regoperator,regproc,regprocedure,regrole,regtype}'::regtype[])));
END $$;

-- A move translates no OID that is a number inside a row or a range.
CREATE OR REPLACE FUNCTION zoneproof.nested_oid_obstacles(relation oid) RETURNS SETOF text
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT format('column %I of %s has an oid inside a row or a range, which cannot move to another shard: use regclass or bigint', attname, relation::regclass)
    FROM pg_attribute WHERE attrelid = relation AND CASE WHEN attnum > 0 AND NOT zoneproof.is_plain(atttypid) THEN
        EXISTS (SELECT FROM zoneproof.members_of(atttypid) WHERE member = 'oid'::regtype AND (ranged OR row_name IS NOT NULL)) END;
END $$;
