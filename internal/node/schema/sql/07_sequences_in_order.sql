-- The rows of one INSERT or COPY must get rising values, though each shard has its own part of an interleaved
-- sequence. So a router draws from the shards beforehand, sorts the values, and writes them into the rows.

-- Returns the value before a sequence's next one.
CREATE OR REPLACE FUNCTION zoneproof.last_drawn(source regclass, step bigint) RETURNS numeric
RETURN (SELECT last_value::numeric - CASE WHEN is_called THEN 0 ELSE step END FROM pg_catalog.pg_get_sequence_data(source));

-- Uses up so many values, or else those as far as a given one, in one step, and returns the first. That is ten million at most.
-- The backend claims them as its cache, under a setting that is rolled back before any other can see it, and then forgets them.
CREATE OR REPLACE FUNCTION zoneproof.skip_values(source regclass, step bigint, beyond bigint, count integer DEFAULT NULL) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    behind numeric;
    first bigint;
BEGIN
    -- The gap is measured under this lock, or else each session that waits here would skip it again.
    PERFORM FROM pg_sequence WHERE seqrelid = source FOR NO KEY UPDATE;
    behind := coalesce(count, div(beyond - zoneproof.last_drawn(source, step), step));
    IF behind > 0 THEN
        UPDATE pg_sequence SET seqcache = least(behind, 10000000) WHERE seqrelid = source;
        first := nextval(source);
    END IF;
    RAISE SQLSTATE 'ZP0SK';
EXCEPTION WHEN query_canceled OR OTHERS THEN
    DISCARD SEQUENCES;
    IF SQLSTATE <> 'ZP0SK' THEN
        RAISE;
    END IF;
    RETURN first;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.skip_values FROM PUBLIC;

-- A default names no column, so it can be written out with no lock on its table.
CREATE OR REPLACE VIEW zoneproof.default_texts (relid, attnum, text) AS
SELECT adrelid, adnum, CASE WHEN attgenerated = '' THEN pg_get_expr(adbin, 0) END
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum);

-- The text before and after a default's call of nextval, or null unless it has just one, of a sequence that it names.
CREATE OR REPLACE FUNCTION zoneproof.around_nextval(sql text) RETURNS text[]
IMMUTABLE RETURN CASE WHEN regexp_count(sql, 'nextval\(') = 1
    THEN regexp_match(sql, '^(|.*[^[:alnum:]_."])(?:pg_catalog[.])?nextval\(''(?:[^'']|'''')*''::regclass\)(.*)$') END;

-- In the JSON form of plan.SerialForm, with the names that the caller's search_path needs.
CREATE OR REPLACE FUNCTION zoneproof.serial_form("table" regclass, "column" text) RETURNS json
STABLE SET DateStyle = 'ISO' SET IntervalStyle = 'iso_8601' SET extra_float_digits = 1 SET quote_all_identifiers = off RETURN (
    SELECT json_build_object('before', around[1], 'after', around[2], 'type', format_type(pg_basetype(atttypid), -1),
        'narrowed', CASE WHEN atttypmod >= 0 OR atttypid <> pg_basetype(atttypid) THEN format_type(atttypid, atttypmod) END)
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), zoneproof.around_nextval(pg_get_expr(adbin, 0)) AS around
    WHERE attrelid = "table" AND attname = "column");

-- A stored default needs no USAGE on schemas, but its text does. That goes for all that it names but its sequence, and for its type.
CREATE OR REPLACE FUNCTION zoneproof.may_spell_default("table" regclass, "column" text, source regclass) RETURNS boolean
STABLE RETURN NOT EXISTS (
    SELECT FROM pg_attribute JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum), LATERAL (
        SELECT refclassid, refobjid FROM pg_depend
        WHERE (classid, objid, deptype) = (d.tableoid, d.oid, 'n') AND (refclassid, refobjid) <> ('pg_class'::regclass, source)
        UNION ALL SELECT 'pg_type'::regclass, pg_basetype(atttypid)) AS named, pg_identify_object(refclassid, refobjid, 0) AS object
    WHERE attrelid = "table" AND attname = "column" AND NOT has_schema_privilege(zoneproof.client_role(), object.schema::regnamespace::oid, 'USAGE'));

-- Returns the step of a column's sequence on this shard, where it stood once it had caught up with
-- the given value, and then so many further values. If they are to be a block, with no gap, it gives only the first.
-- It is null unless the role could have that column draw from an interleaved sequence.
-- It is empty if giving the default a value would not be the same as drawing it.
-- It takes no lock on the table, since it may run beside a transaction that has one.
CREATE OR REPLACE FUNCTION zoneproof.draw("table" regclass, "column" text, beyond bigint, count integer, block boolean DEFAULT false) RETURNS bigint[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    source regclass;
    step bigint;
    replaceable boolean;
    reached numeric;
    behind numeric;
    drawn bigint[];
BEGIN
    PERFORM zoneproof.require_direct_call();
    SELECT u.sequence, i.increment, a.attidentity <> '' OR zoneproof.around_nextval(d.text) IS NOT NULL INTO source, step, replaceable
    FROM pg_attribute a
    JOIN pg_attribute defined ON defined.attname = a.attname
        AND defined.attrelid = CASE WHEN a.attidentity = '' THEN a.attrelid ELSE coalesce(pg_partition_root(a.attrelid), a.attrelid) END
    JOIN zoneproof.sequence_uses u ON (u.relid, u.attnum) = (defined.attrelid, defined.attnum)
    JOIN zoneproof.interleaved i ON i.relid = u.sequence
    LEFT JOIN zoneproof.default_texts d ON (d.relid, d.attnum) = (a.attrelid, a.attnum)
    WHERE a.attrelid = "table" AND a.attname = "column" AND has_any_column_privilege(zoneproof.client_role(), "table", 'INSERT')
        AND (a.attidentity <> '' OR has_sequence_privilege(zoneproof.client_role(), u.sequence, 'USAGE, UPDATE')
            AND (d.text ~ 'nextval\(' OR d.text !~ 'currval\('));
    IF NOT FOUND THEN
        RETURN NULL;
    ELSIF NOT replaceable OR NOT has_column_privilege(zoneproof.client_role(), "table", "column", 'INSERT')
        OR beyond IS NULL AND NOT zoneproof.may_spell_default("table", "column", source)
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
    IF block THEN
        drawn := ARRAY[zoneproof.skip_values(source, step, NULL, count)];
        -- The end of the range may have cut it short.
        PERFORM nextval(source) FROM pg_sequence WHERE seqrelid = source AND drawn[1] + (count - 1)::numeric * step NOT BETWEEN seqmin AND seqmax;
    ELSE
        drawn := ARRAY(SELECT nextval(source) FROM generate_series(1, count));
    END IF;
    RETURN ARRAY[step, greatest(least(reached, 9223372036854775807), -9223372036854775808)::bigint] || drawn;
END $$;
