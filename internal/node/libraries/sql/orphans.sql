-- Fails if a row has no parent under the foreign key whose OID stands for :key.
-- One query of both tables would run one owner's code as the other (rule 18), so keys pass between them as text, a batch at a time.
-- Each partition of the parent is asked, since their bounds are in doubt.
DO $$
DECLARE
    batch_pages constant int := 256;
    key constant pg_constraint := (SELECT c FROM pg_constraint c WHERE oid = :key);
    columns text;
    texts text;
    matching text;
    unmatched text[];
    parent regclass;
BEGIN
    SELECT string_agg(quote_ident(c.attname), ', '), string_agg(format('concat(%I) COLLATE "C"', c.attname), ', ' ORDER BY place),
        concat(string_agg(format('p.%I::%s OPERATOR(%s.%s) %s::%s', p.attname, format_type(oprleft, -1), oprnamespace::regnamespace, oprname, value, format_type(oprright, -1)), ' AND '),
            min(format(' HAVING range_agg(p.%I) @> %s', p.attname, value)) FILTER (WHERE key.conperiod AND place = cardinality(key.conkey)))
    INTO columns, texts, matching
    FROM unnest(key.conkey, key.confkey, key.conpfeqop) WITH ORDINALITY AS pair (child_column, parent_column, operator, place)
    JOIN pg_attribute c ON (c.attrelid, c.attnum) = (key.conrelid, child_column)
    JOIN pg_attribute p ON (p.attrelid, p.attnum) = (key.confrelid, parent_column)
    JOIN pg_operator ON oid = operator,
    -- A type that a user has made could bring the checks of its domains.
    pg_basetype(CASE WHEN pg_basetype(c.atttypid)::oid < 16384 THEN c.atttypid ELSE p.atttypid END) AS type,
    format('(child.key::text[])[%s]::%s', place, format_type(type, -1)) AS value;

    SET LOCAL constraint_exclusion = off;
    FOR batch IN 0 .. pg_relation_size(key.conrelid) / current_setting('block_size')::int / batch_pages LOOP
        unmatched := ARRAY(SELECT zoneproof.inspect(key.conrelid, format(
            'SELECT DISTINCT ARRAY[%s]::text FROM ONLY %s WHERE ctid >= ''(%s,0)'' AND ctid < ''(%s,0)'' AND num_nulls(%s) = 0',
            texts, key.conrelid::regclass, batch::bigint * batch_pages, (batch::bigint + 1) * batch_pages, columns)));
        FOR parent IN SELECT key.confrelid FROM pg_class WHERE oid = key.confrelid AND relkind = 'r'
            UNION SELECT relid FROM pg_partition_tree(key.confrelid) WHERE isleaf
        LOOP
            unmatched := ARRAY(SELECT zoneproof.inspect(parent, format(
                'SELECT key FROM unnest(%L::text[]) AS child (key) WHERE NOT EXISTS (SELECT FROM ONLY %s p WHERE %s)', unmatched, parent, matching)));
        END LOOP;
        IF unmatched <> '{}' THEN
            RAISE foreign_key_violation USING MESSAGE = format('the key %s is no longer in %s', unmatched[1], key.confrelid::regclass);
        END IF;
    END LOOP;
END $$
