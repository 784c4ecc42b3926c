-- Texts that read back as the very values. The output of xml drops its declaration, that of tsquery parentheses, and those of seg and PostGIS's boxes digits.

-- An extension's type counts unless it is known to be exact.
CREATE OR REPLACE FUNCTION zoneproof.prints_inexactly(type oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF type < 16384 THEN
        RETURN type = ANY ('{xml, xml[], tsquery, tsquery[]}'::regtype[]::oid[]);
    END IF;
    RETURN EXISTS (SELECT FROM pg_type WHERE oid = type AND typtype = 'b' AND typelem = 0
            AND typname <> ALL ('{citext, cube, hstore, ltree, geometry, geography, raster, vector, halfvec, sparsevec}'))
        OR EXISTS (SELECT FROM zoneproof.parts_of(type) WHERE zoneproof.prints_inexactly(part));
END $$;

-- Looks for a text that gives a seg exactly: with all the digits of either bound, or as a middle and a tolerance. Failing that, it returns the output.
CREATE OR REPLACE FUNCTION zoneproof.seg_text(value anyelement, lower real, upper real) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 AS $$
DECLARE
    part constant text[] := regexp_match(concat(value), '^([<>~]?)(-?[0-9][^ ]*)?( ?[.][.] ?[<>~]?)?(-?[0-9][^ ]*)?$');
    low constant numeric := part[2];
    high constant numeric := part[4];
    spelled text;
    probe value%TYPE;
BEGIN
    FOR spelled IN
        SELECT concat(part[1], one, part[3], other)
        FROM unnest(ARRAY[part[2], CASE WHEN low IS NOT NULL THEN lower::text END]) AS one, unnest(ARRAY[part[4], CASE WHEN high IS NOT NULL THEN upper::text END]) AS other
        WHERE part IS NOT NULL AND (one::real > other::real) IS NOT true
        UNION ALL SELECT format('%s(+-)%s', round(middle, min_scale(middle) + zeros), trim_scale(top - middle)) -- zeros count as precision
        FROM (VALUES (low, high), (lower::float8::numeric, upper::float8::numeric)) AS bounds (bottom, top),
            CAST((bottom + top) * 0.5 AS numeric) AS middle, generate_series(0, 5) AS zeros
        WHERE low <= high AND bottom < top
    LOOP
        probe := spelled;
        IF record_image_eq(ROW(probe), ROW(value)) THEN
            RETURN spelled;
        END IF;
    END LOOP;
    RETURN concat(value);
END $$;

-- Spells a box of PostGIS with all the digits of its corners. No text has a box3d's SRID.
CREATE OR REPLACE FUNCTION zoneproof.box_text(value anyelement, kind name, home regnamespace) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 AS $$
DECLARE
    spelled text;
    srid integer;
BEGIN
    EXECUTE format('SELECT format($2, %1$s.st_xmin(b), %1$s.st_ymin(b), %1$s.st_zmin(b), %1$s.st_xmax(b), %1$s.st_ymax(b), %1$s.st_zmax(b)),
        %1$s.st_srid(%1$s.geometry(b)) FROM CAST($1 AS %1$s.box3d) AS b', home) INTO spelled, srid
    USING value, CASE kind WHEN 'box2d' THEN 'BOX(%1$s %2$s,%4$s %5$s)' ELSE 'BOX3D(%s %s %s,%s %s %s)' END;
    IF kind = 'box3d' AND srid <> 0 THEN
        RAISE data_exception USING MESSAGE = format('no text gives the SRID of %s, so it cannot pass between shards', value), HINT = 'Cast it to geometry.';
    END IF;
    RETURN spelled;
END $$;

-- Brackets each operator of a tsquery. Its binary form has an operator, its right operand, and then its left one.
CREATE OR REPLACE FUNCTION zoneproof.tsquery_text(value tsquery) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    items constant bytea := tsquerysend(value);
    at integer := 4;
    size integer;
    operators text[] := '{}'; -- the text is built from its end, and these wait for the operands that follow them
    spelled text := '';
    before text;
BEGIN
    WHILE at < length(items) LOOP
        IF get_byte(items, at) = 1 THEN -- a word, after its weights and whether it is a prefix
            size := position(decode('00', 'hex') IN substr(items, at + 4)) - 1;
            spelled := rtrim(concat(array_to_tsvector(ARRAY[convert_from(substr(items, at + 4, size), pg_client_encoding())]), ':', repeat('*', get_byte(items, at + 2)),
                (SELECT string_agg(substr('DCBA', n + 1, get_byte(items, at + 1) >> n & 1), '') FROM generate_series(0, 3) AS n)), ':') || spelled;
            at := at + size + 4;
            WHILE operators <> '{}' LOOP
                before := operators[1];
                operators := operators[2:];
                spelled := before || spelled;
                EXIT WHEN before NOT IN ('(', '!(');
            END LOOP;
            CONTINUE;
        END IF;
        spelled := ')' || spelled;
        operators := CASE get_byte(items, at + 1) WHEN 1 THEN ARRAY['!('] WHEN 2 THEN ARRAY[' & ', '('] WHEN 3 THEN ARRAY[' | ', '(']
            ELSE ARRAY[format(' <%s> ', get_byte(items, at + 2) * 256 + get_byte(items, at + 3)), '('] END || operators;
        at := at + CASE get_byte(items, at + 1) WHEN 4 THEN 4 ELSE 2 END;
    END LOOP;
    RETURN spelled;
END $$;

-- A value's exact text, or null if that is its output. It reads no domain back and calls no user's cast, so it runs none of their code.
CREATE OR REPLACE FUNCTION zoneproof.respelled(value anyelement) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t record;
    parts text[];
    differs boolean;
    spelled text;
BEGIN
    IF NOT zoneproof.prints_inexactly(pg_typeof(value)) THEN
        RETURN NULL;
    END IF;
    SELECT typname, typtype, typrelid, typelem, typnamespace INTO t FROM pg_type WHERE oid = pg_typeof(value);
    IF t.typtype = 'd' THEN
        RETURN zoneproof.respelled(coalesce(value, NULL)); -- which has the base type
    ELSIF t.typtype = 'c' THEN
        EXECUTE (SELECT format('SELECT array_agg(item), bool_or(differs) FROM (%s) AS fields',
                string_agg(format('SELECT * FROM zoneproof.spelled_part(($1).%I)', attname), ' UNION ALL ' ORDER BY attnum))
            FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped) INTO parts, differs USING value;
        spelled := concat('(', array_to_string(parts, ',', ''), ')');
    ELSIF t.typtype = 'r' THEN
        SELECT concat(left(concat(value), 1), low.item, ',', high.item, right(concat(value), 1)), low.differs OR high.differs INTO spelled, differs
        FROM zoneproof.spelled_part(lower(value)) AS low, zoneproof.spelled_part(upper(value)) AS high;
    ELSIF t.typtype = 'm' THEN
        SELECT concat('{', string_agg(coalesce(exact, concat(span)), ','), '}'), count(exact) > 0 INTO spelled, differs
        FROM unnest(value) AS span, zoneproof.respelled(span) AS exact;
    ELSIF t.typelem <> 0 THEN
        SELECT array_agg(coalesce(p.item, 'NULL')), bool_or(p.differs) INTO parts, differs
        FROM (SELECT unnest(value)) AS elements (element), zoneproof.spelled_part(element) AS p;
        SELECT format(array_fill('%s'::text, array_agg(array_length(value, n)), array_agg(array_lower(value, n)))::text, VARIADIC parts) INTO spelled
        FROM generate_series(1, array_ndims(value)) AS n HAVING differs;
    ELSIF t.typname = 'xml' THEN
        RETURN nullif(value::text, concat(value));
    ELSIF t.typname = 'tsquery' THEN
        IF numnode(value) > 0 THEN -- reading an empty one gives a notice
            RETURN CASE WHEN value <> concat(value)::tsquery THEN zoneproof.tsquery_text(value) END;
        END IF;
    ELSIF t.typname IN ('box2d', 'box3d') THEN
        RETURN nullif(zoneproof.box_text(value, t.typname, t.typnamespace), concat(value));
    ELSE
        DECLARE
            probe value%TYPE := concat(value);
        BEGIN
            differs := record_image_ne(ROW(probe), ROW(value));
            IF differs AND t.typname = 'seg' THEN
                EXECUTE format('SELECT zoneproof.seg_text($1, %1$s.seg_lower($1), %1$s.seg_upper($1))', t.typnamespace::regnamespace) INTO spelled USING value;
                probe := spelled;
            END IF;
            IF record_image_ne(ROW(probe), ROW(value)) THEN
                RAISE data_exception USING MESSAGE = format('no text gives the %s %s exactly, so it cannot pass between shards', t.typname, value),
                    HINT = 'Cast it to text and back, which rounds it.';
            END IF;
        END;
    END IF;
    RETURN CASE WHEN differs THEN spelled END;
END $$;

-- A value's exact text as it stands in an array, a row or a range, and whether that differs from its output.
CREATE OR REPLACE FUNCTION zoneproof.spelled_part(value anyelement, OUT item text, OUT differs boolean)
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    item := zoneproof.respelled(value);
    differs := item IS NOT NULL;
    item := concat('"', regexp_replace(coalesce(item, concat(value)) COLLATE "C", E'["\\\\]', E'\\\\\\&', 'g'), '"');
END $$;

-- Spells a value so that it reads back as it was, whatever the caller's settings.
CREATE OR REPLACE FUNCTION zoneproof.exact_text(value anyelement) RETURNS text
LANGUAGE sql STABLE STRICT SET extra_float_digits = 1 SET DateStyle = ISO AS $$ SELECT COALESCE(zoneproof.respelled(value), pg_catalog.concat(value)) $$;
