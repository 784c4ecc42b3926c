-- A router puts these in the place of PostgreSQL's views and functions that would describe
-- one shard. Their first argument has what it has gathered from all. None has any privilege.

-- OIDs differ between shards, so relations are known by this.
CREATE OR REPLACE FUNCTION zoneproof.relation_key(relid oid) RETURNS text STABLE
RETURN (SELECT to_json(ARRAY[n.nspname, c.relname])::text FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = relid);

CREATE OR REPLACE FUNCTION zoneproof.database_oid() RETURNS oid STABLE
RETURN (SELECT oid FROM pg_database WHERE datname = current_database());

CREATE OR REPLACE FUNCTION zoneproof.activity_rows(gathered jsonb) RETURNS SETOF pg_stat_activity STABLE
BEGIN ATOMIC
    SELECT r.* FROM jsonb_array_elements(gathered) AS e
    LEFT JOIN pg_roles u ON u.rolname = e ->> 'usename',
    jsonb_populate_record(NULL::pg_stat_activity,
        e || jsonb_build_object('usesysid', u.oid, 'datid', zoneproof.database_oid(), 'datname', current_database())) AS r;
END;

CREATE OR REPLACE FUNCTION zoneproof.statement_rows(gathered jsonb) RETURNS SETOF zoneproof.pg_stat_statements STABLE
BEGIN ATOMIC
    SELECT r.* FROM jsonb_array_elements(gathered) AS e
    LEFT JOIN pg_roles u ON u.rolname = e ->> 'usename',
    jsonb_populate_record(NULL::zoneproof.pg_stat_statements, e || jsonb_build_object('userid', u.oid, 'dbid', zoneproof.database_oid())) AS r;
END;

CREATE OR REPLACE FUNCTION zoneproof.lock_rows(gathered jsonb) RETURNS SETOF pg_locks STABLE
BEGIN ATOMIC
    SELECT r.* FROM jsonb_array_elements(gathered) AS e
    LEFT JOIN pg_namespace n ON n.nspname = e ->> 'schema'
    LEFT JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = e ->> 'name',
    jsonb_populate_record(NULL::pg_locks, e || jsonb_strip_nulls(jsonb_build_object('relation', c.oid,
        'database', CASE WHEN e ->> 'database' <> '0' THEN zoneproof.database_oid() END))) AS r;
END;

CREATE OR REPLACE FUNCTION zoneproof.pg_backend_pid(gathered jsonb) RETURNS integer STABLE RETURN gathered::integer;

CREATE OR REPLACE FUNCTION zoneproof.pg_blocking_pids(gathered jsonb, pid integer) RETURNS integer[] STABLE STRICT
RETURN ARRAY(SELECT jsonb_array_elements(gathered -> pid::text)::integer);

-- The router that reads this notice acts on it, and checks the client's rights for itself.
CREATE OR REPLACE FUNCTION zoneproof.tell_router(action text, pid integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE INFO USING ERRCODE = 'ZP0S1', MESSAGE = action || ' ' || pid;
END $$;

-- For each session, gathered says "own", "allowed" or "denied".
CREATE OR REPLACE FUNCTION zoneproof.signal(gathered jsonb, pid integer, action text) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    standing text := gathered ->> pid::text;
BEGIN
    IF standing IS NULL THEN
        RAISE WARNING 'PID % is not a PostgreSQL backend process', pid;
        RETURN false;
    ELSIF standing = 'denied' THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'permission denied to ' || CASE action WHEN 'cancel' THEN 'cancel query' ELSE 'terminate process' END,
            DETAIL = 'Only the session''s own role, or an operator, may do that.';
    END IF;
    PERFORM zoneproof.tell_router(action, pid);
    IF standing = 'own' THEN -- or it could commit before the router has acted
        RAISE query_canceled USING MESSAGE = 'canceling statement due to user request';
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.pg_cancel_backend(gathered jsonb, pid integer) RETURNS boolean
RETURN zoneproof.signal(gathered, pid, 'cancel');

CREATE OR REPLACE FUNCTION zoneproof.pg_terminate_backend(gathered jsonb, pid integer, timeout bigint DEFAULT 0) RETURNS boolean STRICT
RETURN zoneproof.signal(gathered, pid, 'terminate');

CREATE OR REPLACE FUNCTION zoneproof.pg_stat_statements_reset(gathered jsonb) RETURNS timestamptz
RETURN (SELECT clock_timestamp() FROM zoneproof.tell_router('reset', 0));

CREATE OR REPLACE FUNCTION zoneproof.gathered_size(gathered jsonb, relation regclass, part text) RETURNS bigint STABLE
RETURN (gathered -> zoneproof.relation_key(relation) -> part)::bigint;

CREATE OR REPLACE FUNCTION zoneproof.pg_relation_size(gathered jsonb, relation regclass, fork text DEFAULT 'main') RETURNS bigint
RETURN coalesce(zoneproof.gathered_size(gathered, relation, CASE WHEN fork IN ('main', 'fsm', 'vm') THEN fork END), zoneproof.own_pg_relation_size(relation, fork));

CREATE OR REPLACE FUNCTION zoneproof.pg_table_size(gathered jsonb, relation regclass) RETURNS bigint
RETURN coalesce(zoneproof.gathered_size(gathered, relation, 'table'), zoneproof.own_pg_table_size(relation));

CREATE OR REPLACE FUNCTION zoneproof.pg_indexes_size(gathered jsonb, relation regclass) RETURNS bigint
RETURN coalesce(zoneproof.gathered_size(gathered, relation, 'indexes'), zoneproof.own_pg_indexes_size(relation));

CREATE OR REPLACE FUNCTION zoneproof.pg_total_relation_size(gathered jsonb, relation regclass) RETURNS bigint
RETURN zoneproof.pg_table_size(gathered, relation) + zoneproof.pg_indexes_size(gathered, relation);

CREATE OR REPLACE FUNCTION zoneproof.pg_database_size(gathered jsonb, database name) RETURNS bigint
RETURN CASE WHEN database = current_database() THEN (gathered -> '' -> 'database')::bigint ELSE zoneproof.own_pg_database_size(database) END;

CREATE OR REPLACE FUNCTION zoneproof.pg_database_size(gathered jsonb, database oid) RETURNS bigint
RETURN CASE WHEN database = zoneproof.database_oid() THEN (gathered -> '' -> 'database')::bigint ELSE zoneproof.own_pg_database_size(database) END;

CREATE OR REPLACE FUNCTION zoneproof.inet_client_addr(gathered jsonb) RETURNS inet STABLE RETURN nullif(gathered ->> 0, '')::inet;

CREATE OR REPLACE FUNCTION zoneproof.inet_client_port(gathered jsonb) RETURNS integer STABLE RETURN nullif((gathered -> 1)::integer, 0);

-- Gathered has each shard's last value of the interleaved sequences. This is null for any other.
CREATE OR REPLACE FUNCTION zoneproof.furthest_value(gathered jsonb, sequence regclass) RETURNS bigint STABLE
RETURN (SELECT CASE WHEN bool_and(seqincrement > 0) THEN max(part::bigint) ELSE min(part::bigint) END
    FROM pg_sequence, jsonb_array_elements(gathered -> zoneproof.relation_key(sequence)) AS part WHERE seqrelid = sequence);

CREATE OR REPLACE FUNCTION zoneproof.pg_sequence_last_value(gathered jsonb, sequence regclass) RETURNS bigint
RETURN coalesce(zoneproof.furthest_value(gathered, sequence), pg_sequence_last_value(sequence));

CREATE OR REPLACE FUNCTION zoneproof.pg_get_sequence_data(gathered jsonb, sequence regclass, OUT last_value bigint, OUT is_called boolean)
BEGIN ATOMIC
    SELECT CASE WHEN own.last_value IS NOT NULL THEN coalesce(furthest, own.last_value) END,
        CASE WHEN own.last_value IS NOT NULL THEN own.is_called OR furthest IS NOT NULL END
    FROM pg_get_sequence_data(sequence) AS own, zoneproof.furthest_value(gathered, sequence) AS furthest;
END;

CREATE OR REPLACE FUNCTION zoneproof.sequence_rows(gathered jsonb) RETURNS SETOF pg_sequences
BEGIN ATOMIC
    SELECT r.* FROM pg_sequences v JOIN pg_namespace n ON n.nspname = v.schemaname JOIN pg_class c ON (c.relnamespace, c.relname) = (n.oid, v.sequencename),
    jsonb_populate_record(v, jsonb_strip_nulls(jsonb_build_object('last_value', zoneproof.furthest_value(gathered, c.oid)))) AS r;
END;

-- Routers put this test before each column of pg_stats for which one shard's sample can't stand.
CREATE OR REPLACE FUNCTION zoneproof.require_whole_sample(schema name, relation name) RETURNS boolean
LANGUAGE plpgsql STABLE COST 10000 SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse(format('pg_stats would describe the values of %I.%I on one shard alone', schema, relation),
        'Name the tables that you mean, or ask each shard, by adding zoneproof.shards() to FROM.')
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_index ON indexrelid = c.oid
        JOIN zoneproof.placements ON relid = coalesce(indrelid, c.oid)
    WHERE nspname = schema AND relname = relation AND key IS NOT NULL AND zoneproof.shard_count() > 1;
    RETURN true;
END $$;
