-- What a node does with the entries of global indexes, on its own connections (rule 21).
-- They are functions so that their plans are kept.

CREATE OR REPLACE FUNCTION zoneproof.add_entries(indexes integer[], hashes bytea[], shards integer[], dates bigint[]) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    INSERT INTO zoneproof.entries AS e
    SELECT index, hash, shard, max(date) FROM unnest(indexes, hashes, shards, dates) AS given (index, hash, shard, date) GROUP BY 1, 2, 3
    ON CONFLICT (index, hash, shard) DO UPDATE SET date = excluded.date WHERE e.date < excluded.date;
END $$;

-- Gives a row for each entry, and one with no shard for each hash whose index is not open, or has the empty hash of MarkEntriesLost.
-- An asynchronous index is open only to a caller that allows for late entries.
CREATE OR REPLACE FUNCTION zoneproof.find_entries(indexes integer[], hashes bytea[], late boolean DEFAULT false)
RETURNS TABLE (place integer, shard integer)
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
BEGIN
    RETURN QUERY SELECT asked.number::integer - 1, unnest(CASE
        WHEN (SELECT ready OR filled AND late FROM zoneproof.global_indexes WHERE id = asked.index)
            AND NOT EXISTS (SELECT FROM zoneproof.entries e WHERE e.index = asked.index AND e.hash = '' OFFSET 0) -- one probe, not a hash of all
        THEN ARRAY(SELECT e.shard FROM zoneproof.entries e WHERE e.index = asked.index AND e.hash = asked.hash)
        ELSE '{NULL}' END)
    FROM unnest(indexes, hashes) WITH ORDINALITY AS asked (index, hash, number);
END $$;

-- Returns the new floor, and an id above that of every transaction that read an older one.
CREATE OR REPLACE FUNCTION zoneproof.raise_entry_floor(wanted bigint, OUT floor bigint, OUT after xid8)
LANGUAGE plpgsql AS $$
BEGIN
    LOCK zoneproof.global_indexes IN SHARE UPDATE EXCLUSIVE MODE;
    floor := setval('zoneproof.entry_floor', greatest(wanted, pg_sequence_last_value('zoneproof.entry_floor') + 1));
    after := pg_current_xact_id();
END $$;

-- Removes from the outbox what some durable entries cover.
CREATE OR REPLACE FUNCTION zoneproof.clear_outbox(writers xid8[], indexes integer[], hashes bytea[], dates bigint[]) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
BEGIN
    DELETE FROM zoneproof.outbox WHERE ctid = ANY (ARRAY(
        SELECT covered.ctid FROM unnest(writers, indexes, hashes, dates) AS given (writer, index, hash, date), LATERAL (
            SELECT ctid FROM zoneproof.outbox o
            WHERE o.writer = given.writer AND o.hash = given.hash AND o.index = given.index AND o.date <= given.date OFFSET 0) AS covered));
END $$;

-- Lists the outbox from a writer on, but for some ranges of hashes. A first row has just the oldest writer that can
-- still have anything there. To start from that one passes over the dead rows that a long snapshot keeps.
CREATE OR REPLACE FUNCTION zoneproof.list_outbox(oldest xid8, firsts bytea[], lasts bytea[], most integer) RETURNS SETOF zoneproof.outbox
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
BEGIN
    oldest := least(pg_snapshot_xmin(pg_current_snapshot()), (SELECT min(writer) FROM zoneproof.outbox WHERE writer >= oldest));
    RETURN NEXT (oldest, 0, ''::bytea, 0::bigint)::zoneproof.outbox;
    RETURN QUERY SELECT * FROM zoneproof.outbox
    WHERE writer >= oldest AND NOT EXISTS (SELECT FROM unnest(firsts, lasts) AS skipped (first, last) WHERE hash BETWEEN first AND last)
    ORDER BY writer LIMIT most;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.clear_outbox, zoneproof.list_outbox FROM PUBLIC;
REVOKE EXECUTE ON FUNCTION zoneproof.add_entries, zoneproof.find_entries, zoneproof.raise_entry_floor FROM PUBLIC;
