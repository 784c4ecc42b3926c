-- A step's source keeps a consignment of the rows that it gave, from which a target that has lost the step repeats it (rule 35).

-- One is due to go after a day, or sooner if there are many newer ones. Even then it stays until its target's backups have the step.
CREATE OR REPLACE VIEW zoneproof.consignment_dues AS
SELECT tenure, target, CASE WHEN sum(bytes) OVER newer - bytes >= 256 << 20 OR count(*) OVER newer > 10000 THEN '-infinity' ELSE since + interval '24 hours' END AS due
FROM zoneproof.consignments WINDOW newer AS (ORDER BY tenure DESC);

-- Takes the tenure that some targets' backups have reached. It also drops the pieces of tries that failed.
CREATE OR REPLACE FUNCTION zoneproof.release_consignments(backed_up jsonb) RETURNS json
LANGUAGE sql BEGIN ATOMIC
    DELETE FROM zoneproof.consignments WHERE tenure IN (
        SELECT tenure FROM zoneproof.consignment_dues WHERE due <= clock_timestamp() AND tenure <= (backed_up -> target::text)::bigint);
    DELETE FROM zoneproof.consigned_pieces WHERE CASE source
        WHEN zoneproof.this_shard() THEN pg_visible_in_snapshot(id, pg_current_snapshot()) AND id NOT IN (SELECT c.id FROM zoneproof.consignments AS c)
        ELSE NOT EXISTS (TABLE zoneproof.map_doubts) END;
    SELECT json_build_object('Awaited', array_agg(DISTINCT target) FILTER (WHERE due <= clock_timestamp()), 'Left', count(*)) FROM zoneproof.consignment_dues;
END;

-- Begins the tenure of a lost step that brought rows, ahead of adopt_map in the same transaction. The shard has no row of its slice by then.
-- It does nothing, and returns false, unless the shard is still in doubt and in the former tenure.
CREATE OR REPLACE FUNCTION zoneproof.repeat_step(begun bigint, former bigint, source integer, first numeric, last numeric) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    slice constant nummultirange := nummultirange(numrange(first, last + 1));
    doubted boolean;
BEGIN
    LOCK zoneproof.holdings IN EXCLUSIVE MODE;
    SELECT count(*) > 0 INTO doubted FROM zoneproof.holdings WHERE shard = zoneproof.this_shard() AND tenure = former AND EXISTS (TABLE zoneproof.map_doubts);
    IF doubted THEN
        INSERT INTO zoneproof.tenures VALUES (begun, former, source, zoneproof.this_shard(), first, last);
        UPDATE zoneproof.holdings SET hashes = hashes - slice WHERE hashes && slice;
        UPDATE zoneproof.holdings SET tenure = begun, hashes = hashes + slice WHERE shard = zoneproof.this_shard();
        PERFORM zoneproof.define_map();
    END IF;
    RETURN doubted;
END $$;

-- Comes before that, if the shard must first delete rows that it went on to give away. The change stream then has those in the vouch's own step,
-- and in the former tenure, so they sort before their inserts on other shards. It says whether the shard is still in doubt and in that tenure.
CREATE OR REPLACE FUNCTION zoneproof.begin_giving_up(final bigint, former bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    LOCK zoneproof.holdings IN EXCLUSIVE MODE;
    INSERT INTO zoneproof.tenures SELECT final, tenure, shard, -1, 0, 0 FROM zoneproof.holdings
    WHERE shard = zoneproof.this_shard() AND tenure = former AND EXISTS (TABLE zoneproof.map_doubts);
    DELETE FROM zoneproof.tenures WHERE tenure = final AND FOUND; -- only the WAL need have it
    RETURN FOUND;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.release_consignments, zoneproof.repeat_step, zoneproof.begin_giving_up FROM PUBLIC;
