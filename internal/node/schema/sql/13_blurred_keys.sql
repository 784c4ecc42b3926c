-- Two values can have the same JSON, which has no bounds of arrays, and one null for SQL's and its own. In an
-- exact column the stream gives such a value as text. A consumer has filed its rows under the keys that it got, so a
-- column becomes exact only as it joins the primary key, and then stays so.

CREATE OR REPLACE FUNCTION zoneproof.may_blur(shapes jsonb, type text, nested boolean) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    shape constant jsonb := shapes -> type;
BEGIN
    IF shape ? 'base' THEN
        RETURN zoneproof.may_blur(shapes, shape ->> 'base', nested);
    ELSIF shape ? 'fields' THEN
        RETURN EXISTS (SELECT FROM jsonb_array_elements(shape -> 'fields') AS f WHERE zoneproof.may_blur(shapes, f ->> 'type', true));
    END IF;
    RETURN shape ? 'element' IS true OR nested AND type::oid = 'jsonb'::regtype;
END $$;

-- Each as its number.
CREATE OR REPLACE FUNCTION zoneproof.blurring_key(facts jsonb) RETURNS SETOF jsonb
LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT c -> 'number' FROM jsonb_array_elements(facts -> 'columns') AS c
    WHERE facts -> 'key' ? (c ->> 'name') AND zoneproof.may_blur(facts -> 'shapes', c ->> 'oid', false)
$$;

-- Adds the numbers of the exact columns to a table's new facts.
CREATE OR REPLACE FUNCTION zoneproof.with_exact_columns(was jsonb, facts jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF coalesce(facts -> 'shapes', '{}') = '{}' AND was ? 'exact' IS NOT true THEN
        RETURN facts;
    END IF;
    RETURN facts || jsonb_strip_nulls(jsonb_build_object('exact', (
        SELECT jsonb_agg(number ORDER BY number) FROM (
            SELECT zoneproof.blurring_key(facts) WHERE (SELECT exact_keys FROM zoneproof.decoders)
            EXCEPT SELECT zoneproof.blurring_key(was)
            UNION SELECT jsonb_array_elements(was -> 'exact') WHERE facts ? 'columns') AS exact (number))));
END $$;
