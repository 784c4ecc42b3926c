-- Follows lost DDL that an operator repeats. It may have made or restarted a sequence, whose draws were lost too: see StopSequences.
CREATE OR REPLACE FUNCTION zoneproof.stop_repeated_sequences() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped jsonb := '{}';
    s record;
BEGIN
    IF to_regprocedure('zoneproof.eras()') IS NULL THEN -- it has had no vouch
        RETURN;
    ELSIF to_regprocedure('zoneproof.stopped_sequences()') IS NOT NULL THEN
        EXECUTE 'SELECT zoneproof.stopped_sequences()' INTO stopped;
    END IF;
    FOR s IN
        SELECT relid, last_value, is_called, coalesce(i.start + div(bound::numeric - i.start, i.increment) * i.increment, bound)::bigint AS final
        FROM zoneproof.relations JOIN pg_class c ON c.oid = relid JOIN pg_sequence ON seqrelid = relid LEFT JOIN zoneproof.interleaved i USING (relid),
            LATERAL (SELECT CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END) AS b (bound), pg_get_sequence_data(relid)
        WHERE NOT trusted AND NOT seqcycle AND age(c.xmin) <= 0
    LOOP
        CONTINUE WHEN s.is_called AND s.last_value = s.final;
        stopped := jsonb_build_object(s.relid, s.last_value) || stopped;
        PERFORM zoneproof.define_constant('stopped_sequences', stopped), setval(s.relid, s.final);
    END LOOP;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.stop_repeated_sequences FROM PUBLIC;
