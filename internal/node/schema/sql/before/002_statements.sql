-- It counts only in a PostgreSQL that has preloaded its library. Clients read it through
-- a router, which adds up all the nodes' counts.
CREATE EXTENSION pg_stat_statements SCHEMA zoneproof;
REVOKE ALL ON zoneproof.pg_stat_statements, zoneproof.pg_stat_statements_info FROM PUBLIC;
