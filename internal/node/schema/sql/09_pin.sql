-- Under READ COMMITTED, each statement gets a new snapshot. But a stable function uses that of
-- the query that calls it, and so does a cursor that it opens. So a portal that calls this once
-- for each row lets the steps of a merged query share one snapshot.
CREATE OR REPLACE FUNCTION zoneproof.open_step(source refcursor, step refcursor) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    query pg_catalog.text;
BEGIN
    FETCH source INTO query;
    OPEN step NO SCROLL FOR EXECUTE query;
    RETURN true;
END $$;
