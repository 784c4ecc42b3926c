-- Routers take one shard's id of a global index or a spanning constraint to another. So they compare all ids after DDL, and mend what differs.

-- In the JSON form of package ddl's numbered. Nothing in What may depend on an OID, on a column's number or on an expression's tree.
CREATE OR REPLACE FUNCTION zoneproof.numbering() RETURNS json
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET restrict_nonsystem_relation_kind = '' SET jit = off AS $$
BEGIN
    RETURN (SELECT coalesce(json_agg(json_build_object('Table', relid::regclass::text, 'Kind', kind, 'ID', id, 'What', what, 'Index', index, 'Lapsed', lapsed)), '[]') FROM (
        SELECT relid, 'index', id, zoneproof.column_list(relid, ARRAY[attnum], '%I'), NULL::name, false FROM zoneproof.global_indexes WHERE relid IS NOT NULL
        UNION ALL
        SELECT (SELECT conrelid FROM pg_constraint WHERE oid = conid), 'key', id, (SELECT conname::text FROM pg_constraint WHERE oid = conid), NULL, false
        FROM zoneproof.spanning_keys WHERE conid IS NOT NULL
        UNION ALL
        SELECT relid, 'unique', id, concat_ws(' ', anchor, predicate <> '', zoneproof.column_list(relid, columns, '%I')),
            (SELECT relname FROM pg_class WHERE oid = indexid AND predicate <> '' AND zoneproof.is_valid_index(indexid)),
            NOT zoneproof.is_valid_index(indexid) AND (SELECT indexes IS NULL FROM zoneproof.unique_indexes x WHERE x.id = u.id)
        FROM zoneproof.uniques u) AS listed (relid, kind, id, what, index, lapsed));
END $$;

-- The highest id of any kind, with those that are used up.
CREATE OR REPLACE FUNCTION zoneproof.highest_id() RETURNS integer STABLE SECURITY DEFINER
RETURN greatest(0, (SELECT max(id) FROM zoneproof.global_indexes), (SELECT max(id) FROM zoneproof.uniques));

-- Whether this transaction's DDL has changed a table.
CREATE OR REPLACE FUNCTION zoneproof.has_altered(name text) RETURNS boolean STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN EXISTS (SELECT FROM zoneproof.own_locks WHERE relation = to_regclass(name) AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock'));

-- Has keep_indexes forget some unique indexes, which every shard has lost. It passes over any that this one still has.
CREATE OR REPLACE FUNCTION zoneproof.retire_uniques(ids integer[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.require_permit(''), zoneproof.require_direct_call();
    UPDATE zoneproof.uniques SET dropped = true WHERE id IN (SELECT id FROM zoneproof.unique_indexes WHERE id = ANY (ids) AND indexes IS NULL);
    PERFORM zoneproof.touch('pg_class', relid) FROM zoneproof.uniques WHERE dropped;
END $$;

-- Numbers a table's global and unique indexes anew, above an id, but for some. A router must then check
-- its rows. A global index that is no anchor stays closed until it is built again.
CREATE OR REPLACE FUNCTION zoneproof.renumber(target regclass, above integer, kept_indexes integer[], kept_uniques integer[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t constant zoneproof.tables := zoneproof.table_to_place(target, NULL);
BEGIN
    PERFORM zoneproof.require_direct_call();
    INSERT INTO zoneproof.global_indexes (id, attnum) SELECT generate_series(coalesce(max(id), 0) + 1, above), 0 FROM zoneproof.global_indexes;
    PERFORM zoneproof.renew_global_indexes(ARRAY(SELECT id FROM zoneproof.global_indexes WHERE relid = target AND id <> ALL (kept_indexes)));
    DELETE FROM zoneproof.uniques WHERE relid = target AND (id <> ALL (kept_uniques) OR anchor <> ALL (kept_indexes));
    PERFORM zoneproof.register_uniques(t, above), zoneproof.touch('pg_class', target);
END $$;
