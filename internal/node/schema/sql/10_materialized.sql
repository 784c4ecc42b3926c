-- A materialized view is defined on every shard, and filled on shard 0 alone. REFRESH changes no definition, so it needs no
-- permit. It runs a query that no router has read, and so needs the watch (journal/decisions/tables-from-queries.md).

-- Only then does the node refuse whatever uses a sharded table.
CREATE OR REPLACE FUNCTION zoneproof.is_watched_at_home() RETURNS boolean STABLE
RETURN (zoneproof.this_shard() = 0 AND zoneproof.own_current_setting('zoneproof.unwatched', true) <> ''
    AND zoneproof.own_current_setting('zoneproof.sharded_reads', true) <> '') IS true;

-- REFRESH CONCURRENTLY runs these three statements on its temporary tables. Whoever else does so can't commit what they make.
CREATE OR REPLACE FUNCTION zoneproof.refreshes_view(tag text, callers text) RETURNS boolean STABLE
RETURN CASE WHEN tag = 'REFRESH MATERIALIZED VIEW' OR starts_with(callers, 'SQL statement "') AND callers ~ replace(
        '^SQL statement "(CREATE TEMP TABLE % [(]tid pg_catalog[.]tid[)]|ALTER TABLE % ADD COLUMN newdata %|DROP TABLE %, %)"(\n|$)',
        '%', '"?pg_temp(_[0-9]+)?"?[.]("pg_temp_[0-9]+"|pg_temp_[0-9]+)(_2)?')
    THEN zoneproof.is_watched_at_home() ELSE false END;

-- PostgreSQL shows the watch no tree of the query that has filled a view. This does, and those of the views that it reads.
CREATE OR REPLACE FUNCTION zoneproof.show_stored_queries(view oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = log AS $$
DECLARE
    tree text;
BEGIN
    FOR tree IN SELECT ev_action FROM zoneproof.sources_of(view) AS source JOIN pg_rewrite ON ev_class = source JOIN pg_class c ON c.oid = source
        WHERE ev_type = '1' AND (relkind = 'v' OR source = view) AND (SELECT relispopulated FROM pg_class WHERE oid = view)
    LOOP
        RAISE LOG 'zoneproof: stored query' USING DETAIL = tree;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.verify_materialized(relation oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse(format('the materialized view %s cannot read the sharded table %s', relation::regclass, relid::regclass),
        'Use CREATE TABLE AS in its place, and refresh that with DELETE and INSERT.')
    FROM zoneproof.sources_of(relation) AS source JOIN zoneproof.placements ON relid = source WHERE key IS NOT NULL;
    PERFORM zoneproof.refuse(format('the materialized view %s lives on shard 0', relation::regclass), 'Make it WITH NO DATA.')
    FROM pg_class WHERE oid = relation AND relispopulated AND zoneproof.this_shard() <> 0;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.verify_materialized FROM PUBLIC;
