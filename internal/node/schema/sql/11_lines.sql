-- How steps, joins and shard_table carry a row to another shard: as a line of text. The source proves that the line reads back
-- as the stored row, and the target that what it has stored gives that line again.

-- The types that are not known to read back from their output, and all that hold one.
-- That of xml drops its declaration, that of tsquery parentheses, and that of seg digits.
CREATE OR REPLACE VIEW zoneproof.inexact_types AS
WITH RECURSIVE inexact (type) AS (
    SELECT oid FROM pg_type WHERE typtype = 'b' AND typelem = 0 AND NOT starts_with(typname, 'reg') AND typname <> ALL ('{
        bool, bytea, char, text, varchar, bpchar, refcursor, int2, int4, int8, float4, float8, numeric, money, bit, varbit,
        date, time, timetz, timestamp, timestamptz, interval, uuid, json, jsonb, tsvector, inet, cidr, macaddr, macaddr8, path, polygon, circle,
        oid, tid, xid, xid8, cid, aclitem, pg_lsn, pg_snapshot, txid_snapshot, citext, cube, hstore, ltree}')
    UNION
    SELECT whole FROM inexact JOIN (
        SELECT oid, greatest(typelem, typbasetype) FROM pg_type
        UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attrelid >= 16384 AND reltype <> 0
        UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range) AS parts (whole, part) ON part = type)
TABLE inexact;

CREATE OR REPLACE FUNCTION zoneproof.exact_text(stored anyelement, field text, output text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET array_nulls = on SET xmloption = content AS $$
BEGIN
    IF jsonb_populate_record(stored, jsonb_build_object(field, output)) *<> stored THEN
        RAISE data_exception USING MESSAGE = format('a value of %s.%I differs from what its text, %s, stands for: cast the column to text and back', pg_typeof(stored), field, left(output, 100));
    END IF;
    RETURN output;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.field_text(value anyelement) RETURNS text
LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 SET DateStyle = ISO AS 'SELECT concat(value)';

-- What stands for each column of the row t in its line. The target computes a generated one of an inexact type, and doesn't read it.
-- Equal values of tsquery can have their words in another order.
CREATE OR REPLACE FUNCTION zoneproof.fields_of(relid oid, inexact oid[]) RETURNS text
STABLE RETURN (SELECT string_agg(format(CASE
        WHEN typoutput = 'xml_out'::regproc THEN 't.%I::pg_catalog.text'
        WHEN atttypid <> ALL (inexact) OR attgenerated <> '' THEN 't.%I'
        WHEN typoutput = 'tsqueryout'::regproc OR typelem = 'tsquery'::regtype THEN
            'CASE WHEN t.%1$I OPERATOR(pg_catalog.=) t.%1$I::pg_catalog.text::pg_catalog.tsquery%2$s THEN t.%1$I::pg_catalog.text'
            ' ELSE zoneproof.exact_text(t.*, %1$L, t.%1$I::pg_catalog.text) END'
        WHEN proname = 'seg_out' THEN 'zoneproof.exact_text(t.*, %1$L, zoneproof.seg_text(t.%1$I::%3$s.seg, %3$s.seg_lower(t.%1$I::%3$s.seg), %3$s.seg_upper(t.%1$I::%3$s.seg)))'
        ELSE 'zoneproof.exact_text(t.*, %1$L, zoneproof.field_text(t.%1$I))'
        END, attname, CASE WHEN typelem <> 0 THEN '[]' END, pronamespace::regnamespace), ', ' ORDER BY attnum)
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_proc f ON f.oid = typoutput WHERE attrelid = relid AND attnum > 0);

-- The same, or null if t.* will do.
CREATE OR REPLACE FUNCTION zoneproof.exact_fields(relid oid, inexact oid[]) RETURNS text
STABLE RETURN CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = relid AND atttypid = ANY (inexact)) THEN zoneproof.fields_of(relid, inexact) END;

-- An object has another OID on each shard. So if a row's columns of type oid may have a user's object, its line begins with a legend:
-- a line of JSON that has the pieces of each one's text. A piece has that text, and then the kind and the name of any object.
CREATE OR REPLACE FUNCTION zoneproof.legend(columns text[], texts text[]) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    legend jsonb := '{}';
    pieces jsonb[];
    piece text;
    id oid;
    needed boolean := false;
BEGIN
    FOR n IN 1..cardinality(columns) LOOP
        CONTINUE WHEN texts[n] IS NULL;
        pieces := '{}';
        FOREACH piece IN ARRAY regexp_split_to_array(texts[n], '[[:<:]]|[[:>:]]') LOOP
            id := zoneproof.users_oid(piece);
            needed := needed OR id IS NOT NULL;
            pieces := pieces || to_jsonb(piece || CASE
                WHEN id::regclass::text <> piece THEN ARRAY['relation', id::regclass::text]
                WHEN id::regtype::text <> piece THEN ARRAY['type', id::regtype::text]
                WHEN id::regprocedure::text <> piece THEN ARRAY['function', id::regprocedure::text]
                WHEN id::regoperator::text <> piece THEN ARRAY['operator', id::regoperator::text]
                WHEN id::regnamespace::text <> piece THEN ARRAY['schema', id::regnamespace::text]
                WHEN id::regrole::text <> piece THEN ARRAY['role', id::regrole::text]
                WHEN id::regcollation::text <> piece THEN ARRAY['collation', id::regcollation::text] END);
        END LOOP;
        legend := legend || jsonb_build_object(columns[n], pieces);
    END LOOP;
    RETURN CASE WHEN needed THEN legend::text || chr(10) END;
END $$;

-- Null unless a piece of text is a number that a user's object could have.
CREATE OR REPLACE FUNCTION zoneproof.users_oid(piece text) RETURNS oid
STABLE RETURN CASE WHEN piece ~ '^[0-9]+$' THEN CASE WHEN piece::oid >= 16384 THEN piece::oid END END;

-- What the comment of a column of type oid, or of that column in a table above, says that it holds: 'numbers', 'objects' or null.
CREATE OR REPLACE FUNCTION zoneproof.meaning_of(relid oid, field name) RETURNS text
STABLE RETURN (WITH RECURSIVE above (id) AS (SELECT relid UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = id)
    SELECT min(substring(col_description(id, attnum) COLLATE "C" FROM 'zoneproof: (numbers|objects)')) FROM above JOIN pg_attribute ON attrelid = id AND attname = field);

-- The expression for the legend of the row t, or null if its table never needs one.
CREATE OR REPLACE FUNCTION zoneproof.legend_of(relid oid) RETURNS text
STABLE RETURN (SELECT format('zoneproof.legend(ARRAY[%s], ARRAY[%s])', string_agg(quote_literal(attname), ', '), string_agg(format('t.%I::text', attname), ', '))
    FROM pg_attribute WHERE attrelid = relid AND CASE WHEN attnum > 0 AND NOT zoneproof.is_plain(atttypid) THEN
        zoneproof.oid_form(atttypid) = 'number' AND zoneproof.meaning_of(relid, attname) IS DISTINCT FROM 'numbers' END
    HAVING count(*) > 0);

-- Each column's text with this shard's OIDs. A number that names nothing stays, unless it would name a relation here: it then gets its top bit set.
-- It has privilege since a table's owner may lack the use of an object's schema.
CREATE OR REPLACE FUNCTION zoneproof.read_legend(legend jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    field text;
    pieces text[];
    piece text;
    name text;
    id oid;
BEGIN
    FOR field IN SELECT jsonb_object_keys(legend) LOOP
        pieces := '{}';
        FOR n IN 0..jsonb_array_length(legend[field]) - 1 LOOP
            piece := legend[field][n] ->> 0;
            name := legend[field][n] ->> 2;
            id := CASE legend[field][n] ->> 1
                WHEN 'relation' THEN to_regclass(name)::oid WHEN 'type' THEN to_regtype(name)::oid
                WHEN 'function' THEN to_regprocedure(name)::oid WHEN 'operator' THEN to_regoperator(name)::oid
                WHEN 'schema' THEN to_regnamespace(name)::oid WHEN 'role' THEN to_regrole(name)::oid WHEN 'collation' THEN to_regcollation(name)::oid END;
            IF id IS NULL AND zoneproof.users_oid(piece)::regclass::text <> piece THEN
                id := piece::bigint | 0x80000000;
            END IF;
            pieces := pieces || coalesce(id::text, piece);
        END LOOP;
        legend[field] := to_jsonb(array_to_string(pieces, ''));
    END LOOP;
    RETURN legend;
END $$;

-- The same for a row of some type. A plain number must stay, and an object's must not, so none changes unless its column says which it is.
CREATE OR REPLACE FUNCTION zoneproof.local_numbers(type regtype, legend jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    numbers constant jsonb := zoneproof.read_legend(legend);
    relid constant oid := (SELECT typrelid FROM pg_type WHERE oid = type);
BEGIN
    PERFORM zoneproof.refuse(format('column %2$I of %1$s has %3$s, which as an OID means something else on the row''s new shard. '
            'If the column names objects, run COMMENT ON COLUMN %1$s.%2$I IS ''zoneproof: objects''. If it has plain numbers, write ''zoneproof: numbers''',
            coalesce(pg_partition_root(relid), relid::regclass), key, left(sent, 100)), 'Then try again.')
    FROM jsonb_each_text(numbers), LATERAL (SELECT string_agg(piece ->> 0, '' ORDER BY n) FROM jsonb_array_elements(legend -> key) WITH ORDINALITY AS pieces (piece, n)) AS whole (sent)
    WHERE CASE WHEN sent <> value THEN zoneproof.meaning_of(relid, key) IS DISTINCT FROM 'objects' END;
    RETURN numbers;
END $$;

-- The row that a line stands for on this shard. It checks domains, which may need the caller's search_path.
CREATE OR REPLACE FUNCTION zoneproof.read_line(line text, INOUT whole anyelement)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    legend pg_catalog.text := '';
BEGIN
    IF pg_catalog.starts_with(line, '{') THEN
        legend := pg_catalog.left(line, pg_catalog.strpos(line, pg_catalog.chr(10)));
    END IF;
    whole := pg_catalog.record_in(pg_catalog.textout(overlay(line PLACING '' FROM 1 FOR pg_catalog.length(legend))), pg_catalog.pg_typeof(whole), -1);
    IF pg_catalog.textne(legend, '') THEN
        whole := pg_catalog.jsonb_populate_record(whole, zoneproof.local_numbers(pg_catalog.pg_typeof(whole), legend::pg_catalog.jsonb));
    END IF;
END $$;

-- The transactions that last changed what a table's lines stand for. If those can name objects, any DDL may have.
CREATE OR REPLACE FUNCTION zoneproof.authors_of_shape(relid oid) RETURNS SETOF xid
LANGUAGE sql STABLE BEGIN ATOMIC
    WITH held AS (SELECT t.* FROM pg_class c, zoneproof.members_of(reltype) JOIN pg_type t ON t.oid = member WHERE c.oid = relid)
    SELECT xmin FROM pg_class WHERE oid = relid
    UNION ALL SELECT a.xmin FROM held JOIN pg_attribute a ON attrelid = typrelid
    UNION ALL SELECT e.xmin FROM held JOIN pg_enum e ON enumtypid = held.oid
    UNION ALL SELECT ddl.xmin FROM held, zoneproof.ddl WHERE typname = 'aclitem' OR zoneproof.oid_form(held.oid) IS NOT NULL;
END;
