-- PostgreSQL logs a sequence some values ahead. Its page has the position of that record, which covers every value that it has given (rule 1).
-- This gives the first 8 bytes of each one's page. It has only simple expressions, and spells out each name in place of a SET clause.
CREATE OR REPLACE FUNCTION zoneproof.read_logged(secret bytea, sequences bigint[]) RETURNS bytea
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    sequence pg_catalog.regclass;
    told pg_catalog.bytea := CASE WHEN zoneproof.require_node(secret) THEN ''::pg_catalog.bytea END;
BEGIN
    FOREACH sequence IN ARRAY sequences LOOP
        told := told OPERATOR(pg_catalog.||) pg_catalog.substr(zoneproof.raw_page(sequence::pg_catalog.text, 0), 1, 8);
    END LOOP;
    RETURN told;
END $$;
