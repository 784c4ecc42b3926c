-- pg_trgm and the parser of text search ask the database's LC_CTYPE what a letter
-- is. Shards that release 0.1.0 founded have C, which knows only ASCII. To change that
-- changes answers, and a stored tsvector keeps its old words, so only the database's
-- owner may ask for it. Sorting doesn't depend on LC_CTYPE.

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

-- A statement of DDL, which learn_alphabets then carries out. It also ends the notice of a change that nobody asked for.
-- With it, text search and trigrams know letters beyond ASCII in a cluster that 0.1.0 made. An upgrade leaves that off,
-- since searches of stored words would lose rows. Call it when those can be computed again. Nothing was measured
-- (journal/bugs/upgrade-changes-letters.md).
CREATE OR REPLACE FUNCTION zoneproof.use_all_alphabets() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lc_monetary = 'C.UTF-8' AS $$ -- which fails on a machine without that locale
BEGIN
    PERFORM zoneproof.require_permit(''), zoneproof.refuse_code(but_blocks => true);
    IF NOT pg_has_role(zoneproof.client_role(), 'pg_database_owner', 'USAGE') THEN
        RAISE insufficient_privilege USING MESSAGE = 'must be owner of the database';
    END IF;
    UPDATE zoneproof.ddl SET alphabets_author = pg_current_xact_id()
    FROM pg_database WHERE datname = current_database() AND (datctype = 'C' OR alphabets_author IS NULL);
END $$;

-- Follows each statement of DDL. A backend keeps the LC_CTYPE that it started with, so a
-- change counts as one of the outline, and nodes replace their backends. Until then, none
-- may have such an index: the transaction that made the change is refused, and any
-- other is tried again on a new backend.
CREATE OR REPLACE FUNCTION zoneproof.learn_alphabets() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT count(*) FROM ts_parse('default', concat('a', chr(8212), 'b'))) > 1 THEN
        RETURN; -- C would take the dash for part of a word
    ELSIF (SELECT alphabets_author = pg_current_xact_id() FROM zoneproof.ddl) THEN
        PERFORM zoneproof.refuse(format('the index %s knows only ASCII letters, and would miss rows', name),
            'Drop the indexes of zoneproof.letter_indexes first, and create them again in a later transaction.')
        FROM zoneproof.letter_indexes;
        UPDATE pg_database SET datctype = 'C.UTF-8' WHERE datname = current_database() AND datctype = 'C';
    ELSIF (SELECT datctype <> 'C' FROM pg_database WHERE datname = current_database()) AND EXISTS (TABLE zoneproof.letter_indexes) THEN
        RAISE SQLSTATE 'ZP001' USING MESSAGE = 'the backend is older than the database''s LC_CTYPE';
    END IF;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.learn_alphabets FROM PUBLIC;
