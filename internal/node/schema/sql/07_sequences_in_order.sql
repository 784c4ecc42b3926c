-- The rows of one INSERT or COPY must get rising values, though each shard has its own part of an interleaved
-- sequence. So a router draws from the shards beforehand, sorts the values, and writes them into the rows.

-- Returns the value before a sequence's next one.
CREATE OR REPLACE FUNCTION zoneproof.last_drawn(source regclass, step bigint) RETURNS numeric
RETURN (SELECT last_value::numeric - CASE WHEN is_called THEN 0 ELSE step END FROM pg_catalog.pg_get_sequence_data(source));

-- Uses up the values as far as a given one, or ten million of them, in one step. The backend claims them as
-- its cache, under a setting that is rolled back before any other can see it, and then forgets them.
CREATE OR REPLACE FUNCTION zoneproof.skip_values(source regclass, step bigint, beyond bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    behind numeric;
BEGIN
    -- The gap is measured under this lock, or else each session that waits here would skip it again.
    PERFORM FROM pg_sequence WHERE seqrelid = source FOR NO KEY UPDATE;
    behind := div(beyond - zoneproof.last_drawn(source, step), step);
    IF behind > 0 THEN
        UPDATE pg_sequence SET seqcache = least(behind, 10000000) WHERE seqrelid = source;
        PERFORM nextval(source);
    END IF;
    RAISE SQLSTATE 'ZP0SK';
EXCEPTION WHEN query_canceled OR OTHERS THEN
    DISCARD SEQUENCES;
    IF SQLSTATE <> 'ZP0SK' THEN
        RAISE;
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.skip_values FROM PUBLIC;

-- A default names no column, so it can be written out with no lock on its table.
CREATE OR REPLACE VIEW zoneproof.default_texts (relid, attnum, text) AS
SELECT adrelid, adnum, CASE WHEN attgenerated = '' THEN pg_get_expr(adbin, 0) END
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum);

-- Returns the step of a column's sequence on this shard, where it stood once it had
-- caught up with the given value, and then so many further values.
-- It is null unless the role could have that column draw from an interleaved sequence, and do nothing
-- else. It is empty if giving the column a value would not be the same as drawing it.
-- It takes no lock on the table, since it may run beside a transaction that has one.
CREATE OR REPLACE FUNCTION zoneproof.draw("table" regclass, "column" text, beyond bigint, count integer) RETURNS bigint[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    source regclass;
    step bigint;
    reached numeric;
    behind numeric;
BEGIN
    PERFORM zoneproof.require_direct_call();
    SELECT u.sequence, i.increment INTO source, step
    FROM pg_attribute a
    JOIN pg_attribute defined ON defined.attname = a.attname
        AND defined.attrelid = CASE WHEN a.attidentity = '' THEN a.attrelid ELSE coalesce(pg_partition_root(a.attrelid), a.attrelid) END
    JOIN zoneproof.sequence_uses u ON (u.relid, u.attnum) = (defined.attrelid, defined.attnum)
    JOIN zoneproof.interleaved i ON i.relid = u.sequence
    LEFT JOIN zoneproof.default_texts d ON (d.relid, d.attnum) = (a.attrelid, a.attnum)
    WHERE a.attrelid = "table" AND a.attname = "column" AND has_any_column_privilege(session_user, "table", 'INSERT')
        AND (a.attidentity <> '' OR has_sequence_privilege(session_user, u.sequence, 'USAGE, UPDATE')
            AND d.text ~ '^nextval\(''([^'']|'''')*''::regclass\)$');
    IF NOT FOUND THEN
        RETURN NULL;
    ELSIF NOT has_column_privilege(session_user, "table", "column", 'INSERT')
        OR EXISTS (SELECT FROM zoneproof.default_texts d WHERE d.relid = "table" AND d.text ~ '\m(currval|lastval)\(')
    THEN
        RETURN '{}';
    END IF;
    -- A part that is used up or stopped raises its error now, before the other shards try to catch up with it.
    PERFORM nextval(source) FROM pg_sequence
    WHERE seqrelid = source AND beyond IS NULL AND zoneproof.last_drawn(source, step) + step NOT BETWEEN seqmin AND seqmax;
    -- setval would be quicker, but could go back behind a value that another session has just drawn.
    LOOP
        reached := zoneproof.last_drawn(source, step);
        behind := div(beyond - reached, step);
        EXIT WHEN behind IS NULL OR behind <= 0;
        IF behind > 1000 THEN
            PERFORM zoneproof.skip_values(source, step, beyond);
        ELSE
            PERFORM count(nextval(source)) FROM generate_series(1, behind::integer);
        END IF;
    END LOOP;
    RETURN ARRAY[step, greatest(least(reached, 9223372036854775807), -9223372036854775808)::bigint]
        || ARRAY(SELECT nextval(source) FROM generate_series(1, count));
END $$;
