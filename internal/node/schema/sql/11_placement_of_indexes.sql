-- How global indexes are made and dropped.

-- The number of a column that the session's role may index, or null for the shard key, which needs none.
CREATE OR REPLACE FUNCTION zoneproof.indexable(target regclass, target_column text) RETURNS smallint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t zoneproof.tables := zoneproof.table_to_place(target, target_column);
BEGIN
    IF t.key IS NULL THEN
        PERFORM zoneproof.refuse(format('%s is not sharded, so it needs no global index', t.name), 'Use CREATE INDEX.');
    END IF;
    RETURN (SELECT attnum FROM pg_attribute WHERE attrelid = target AND attname = target_column AND attnum <> t.key);
END $$;

-- A null keeps the kind of an index that exists. Another kind takes another id, but a unique key's entries always come first.
CREATE OR REPLACE FUNCTION zoneproof.register_global_index("table" regclass, "column" text, asynchronous boolean DEFAULT NULL) RETURNS integer
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    number smallint := zoneproof.indexable("table", "column");
BEGIN
    UPDATE zoneproof.global_indexes SET relid = NULL, ready = false, filled = false
    WHERE relid = "table" AND attnum = number AND async <> asynchronous AND id NOT IN (SELECT anchor FROM zoneproof.uniques);
    INSERT INTO zoneproof.global_indexes (id, relid, attnum, async)
    SELECT coalesce(max(id), 0) + 1, "table", number, asynchronous IS TRUE FROM zoneproof.global_indexes HAVING number IS NOT NULL
    ON CONFLICT (relid, attnum) DO UPDATE SET declared = true;
    RETURN (SELECT id FROM zoneproof.global_indexes WHERE relid = "table" AND attnum = number AND NOT ready AND NOT filled);
END $$;

-- A router runs this as DDL, writes the entries of the rows that exist, and then
-- runs open_global_index. This returns the index's id, or null if there is nothing to do.
-- Creating the triggers waits for the table's writers.
CREATE OR REPLACE FUNCTION zoneproof.start_global_index("table" regclass, "column" text, async boolean DEFAULT NULL) RETURNS integer
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    started integer := zoneproof.register_global_index("table", "column", async);
BEGIN
    PERFORM zoneproof.repair_tables();
    RETURN started;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.open_global_index(index integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.indexable(relid, attname) FROM zoneproof.indexed_columns WHERE id = index;
    IF NOT FOUND THEN
        RAISE undefined_object USING MESSAGE = 'the global index was dropped while it was being built';
    END IF;
    UPDATE zoneproof.global_indexes SET ready = NOT async, filled = async WHERE id = index;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.open_empty_index(index integer) RETURNS void
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.open_global_index(index);
    PERFORM zoneproof.refuse(format('%s has had rows, so its global index cannot be built inside a transaction block', relid::regclass),
        'Call zoneproof.global_index as a statement of its own.')
    FROM zoneproof.indexed_columns, unnest(leaves) AS leaf WHERE id = index AND pg_relation_size(leaf) > 0
        AND NOT zoneproof.repeats_lost_ddl(); -- end_ddl then marks the entries as lost
END $$;

-- This runs only in a transaction block. Outside one, a router takes the steps above.
-- With async, a write waits for no other shard: one that froze for 1 s held the others' checkouts for 0.15 s, not 1.2, and a sale took
-- 4% less CPU. It is off since lookups on primaries then ask every shard, those on replicas may wait, and an idle cluster takes twice the
-- CPU. Turn it on for a table with urgent writes whose lookups can read replicas (journal/decisions/async-indexes.md).
CREATE OR REPLACE FUNCTION zoneproof.global_index("table" regclass, "column" text, async boolean DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.open_empty_index(zoneproof.start_global_index("table", "column", async));
END $$;

CREATE OR REPLACE FUNCTION zoneproof.drop_global_index("table" regclass, "column" text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    number smallint := zoneproof.indexable("table", "column");
BEGIN
    UPDATE zoneproof.global_indexes SET declared = false WHERE relid = "table" AND attnum = number AND declared; -- keep_indexes does the rest
    IF NOT FOUND THEN
        RAISE undefined_object USING MESSAGE = format('column %I of %s has no global index', "column", "table");
    END IF;
END $$;

-- For users to read, the oldest first.
CREATE OR REPLACE VIEW zoneproof.indexes AS
SELECT relid::regclass AS "table", attname AS "column", ready OR filled AS ready, async FROM zoneproof.indexed_columns WHERE declared ORDER BY id;
GRANT SELECT ON zoneproof.indexes TO PUBLIC;

REVOKE EXECUTE ON FUNCTION zoneproof.indexable FROM PUBLIC;
