-- A check that casts text to a time reads its own shard's clock if that text is a word such as now. So DDL
-- may not validate one on a shard's rows, if that could tell one clock from another.

CREATE OR REPLACE VIEW zoneproof.time_making_checks AS
SELECT oid, conname, conrelid, contypid, conkey FROM pg_constraint
WHERE oid >= 16384 AND convalidated AND conname <> 'zoneproof_guard' AND conbin IS NOT NULL
    AND (zoneproof.makes_time(conbin) OR oid IN (SELECT oid FROM zoneproof.timed_checks WHERE marker = 'zoneproof.checks_clock'::regproc));

CREATE OR REPLACE FUNCTION zoneproof.verify_validated_times() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    judged record;
    timed boolean;
BEGIN
    IF NOT zoneproof.has_touched_everything() AND NOT EXISTS (SELECT FROM zoneproof.objects WHERE 'clock' = ANY (marks) AND version = (SELECT version FROM zoneproof.ddl)) THEN
        RETURN;
    END IF;
    FOR judged IN
        WITH RECURSIVE fresh AS (
            SELECT * FROM zoneproof.time_making_checks WHERE zoneproof.shard_count() > 1 AND oid NOT IN (SELECT unnest(time_making_checks) FROM zoneproof.ddl)
            UNION ALL
            SELECT fresh.oid, conname, conrelid, t.oid, conkey FROM fresh JOIN pg_type t ON typbasetype = contypid AND contypid <> 0)
        SELECT conname, p.relid::regclass, string_agg(quote_ident(attname), ', ') AS columns,
            bool_or(fresh.oid IN (SELECT oid FROM zoneproof.timed_checks)) AS reads_clock
        FROM fresh JOIN pg_attribute ON attrelid = conrelid AND attnum > 0 AND conkey && ARRAY[0::smallint, attnum] OR atttypid = contypid
        JOIN zoneproof.placements p ON p.relid = attrelid AND (key IS NOT NULL OR copied)
        WHERE NOT attisdropped GROUP BY 1, 2
    LOOP
        timed := zoneproof.inspect(judged.relid, format('SELECT EXISTS (SELECT FROM ONLY %s WHERE %L OR zoneproof.has_time_word(concat_ws('' '', %3$s, concat(%3$s))))::text',
            judged.relid, judged.reads_clock, judged.columns));
        PERFORM zoneproof.refuse(format('validating the check %I, which casts text to a time, is not supported', judged.conname),
            'The text may be the word now. Write value::zoneproof.timeless::timestamptz, or use to_timestamp.') WHERE timed;
    END LOOP;
    UPDATE zoneproof.ddl SET time_making_checks = ARRAY(SELECT oid FROM zoneproof.time_making_checks);
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.verify_validated_times FROM PUBLIC;
