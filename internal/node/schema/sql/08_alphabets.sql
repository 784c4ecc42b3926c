-- pg_trgm and the parser of text search ask the database's LC_CTYPE what a letter
-- is. Shards that release 0.1.0 founded have C, which knows only ASCII. They change
-- to C.UTF-8 as soon as no index would then disagree with its table. Sorting doesn't
-- depend on LC_CTYPE.

-- A user's function may call anything, so it counts too.
CREATE OR REPLACE VIEW zoneproof.letter_indexes AS
SELECT indexrelid::regclass AS name FROM pg_index
WHERE indexrelid >= 16384 AND (
    EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (indclass) AND opcname IN ('gin_trgm_ops', 'gist_trgm_ops'))
    OR EXISTS (
        SELECT FROM regexp_matches(concat(indexprs, indpred), ':(?:op)?funcid ([0-9]+)', 'g') AS found
        JOIN pg_proc ON oid = found[1]::oid
        WHERE oid >= 16384 OR proname ~ '^ts_|tsvector|tsquery'));
GRANT SELECT ON zoneproof.letter_indexes TO PUBLIC;

-- Follows each statement of DDL. A backend keeps the LC_CTYPE that it started with, so a
-- change counts as one of the outline, and nodes replace their backends. Until then, none
-- may build such an index: the transaction that made the change takes it back, and any
-- other is tried again on a new backend.
CREATE OR REPLACE FUNCTION zoneproof.learn_alphabets() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lc_monetary = 'C.UTF-8' AS $$ -- which fails on a machine without that locale
DECLARE
    wanted text;
BEGIN
    IF (SELECT count(*) FROM ts_parse('default', concat('a', chr(8212), 'b'))) > 1 THEN
        RETURN; -- C would take the dash for part of a word
    END IF;
    wanted := CASE WHEN EXISTS (TABLE zoneproof.letter_indexes) THEN 'C' ELSE 'C.UTF-8' END;
    IF wanted = 'C' AND (SELECT datctype <> 'C' FROM pg_database WHERE datname = current_database())
        AND (SELECT alphabets_author IS DISTINCT FROM pg_current_xact_id() FROM zoneproof.ddl)
    THEN
        RAISE SQLSTATE 'ZP001' USING MESSAGE = 'the backend is older than the database''s LC_CTYPE';
    END IF;
    UPDATE pg_database SET datctype = wanted WHERE datname = current_database() AND datctype <> wanted;
    IF FOUND THEN
        UPDATE zoneproof.ddl SET alphabets_author = pg_current_xact_id();
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.learn_alphabets FROM PUBLIC;
