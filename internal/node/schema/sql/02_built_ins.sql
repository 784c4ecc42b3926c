-- Built-ins that would tell of one shard give the cluster's value instead, or refuse (journal/decisions/wrapped-built-ins.md).
--
-- The executor calls a built-in by its OID, whatever its definition says, but the planner first inlines that definition.
-- It never inlines a function in itself, so a wrapper reaches the original by calling its own name. To be inlined, a wrapper
-- must use each argument once, must not be STRICT, and must return neither a set nor a record.

CREATE OR REPLACE FUNCTION zoneproof.marks_of(built_in oid) RETURNS text STABLE
RETURN (SELECT CASE provolatile WHEN 'i' THEN 'IMMUTABLE' WHEN 's' THEN 'STABLE' ELSE 'VOLATILE' END
    || CASE proparallel WHEN 's' THEN ' PARALLEL SAFE' WHEN 'r' THEN ' PARALLEL RESTRICTED' ELSE '' END FROM pg_proc WHERE oid = built_in);

-- The body is a format, whose one argument is the call of the original.
CREATE OR REPLACE FUNCTION zoneproof.wrap(built_in oid, body text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE (SELECT format('CREATE OR REPLACE FUNCTION pg_catalog.%I(%s) RETURNS %s %s COST 1 RETURN %s',
        proname, pg_get_function_arguments(oid), prorettype::regtype, zoneproof.marks_of(oid),
        format(body, format('pg_catalog.%I(%s)', proname, (SELECT string_agg('$' || n, ', ' ORDER BY n) FROM generate_series(1, pronargs) AS n))))
    FROM pg_proc WHERE oid = built_in);
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.wrap FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.refusal_of(name text, kind text) RETURNS text STABLE
RETURN format('CASE WHEN zoneproof.tells_own(%L) OR zoneproof.refuse_built_in(%L) THEN %%s END', kind, name);

-- The originals, for our own code where it runs as a client's role.
DO $$
DECLARE
    f record;
BEGIN
    FOR f IN
        SELECT original::regprocedure AS oid, coalesce(symbol, split_part(original, '(', 1)) AS symbol FROM (VALUES
            ('current_query()', NULL),
            ('pg_relation_size(regclass, text)', NULL), ('pg_table_size(regclass)', NULL), ('pg_indexes_size(regclass)', NULL),
            ('pg_database_size(name)', 'pg_database_size_name'), ('pg_database_size(oid)', 'pg_database_size_oid'),
            ('pg_stat_get_xact_numscans(oid)', NULL), ('pg_stat_get_xact_blocks_fetched(oid)', NULL), ('pg_stat_get_xact_tuples_inserted(oid)', NULL),
            ('pg_stat_get_xact_tuples_updated(oid)', NULL), ('pg_stat_get_xact_tuples_deleted(oid)', NULL)) AS originals (original, symbol)
    LOOP
        EXECUTE (SELECT format('CREATE OR REPLACE FUNCTION zoneproof.own_%s(%s) RETURNS %s LANGUAGE internal STRICT %s AS %L',
            proname, pg_get_function_identity_arguments(oid), prorettype::regtype, zoneproof.marks_of(oid), f.symbol) FROM pg_proc WHERE oid = f.oid);
    END LOOP;
END $$;

-- The type has no input function, but is stored as text.
CREATE OR REPLACE FUNCTION zoneproof.as_tree(tree text, rest text DEFAULT '') RETURNS pg_node_tree LANGUAGE internal STRICT AS 'textcat';

-- Each statement that has such an alias searches thousands of built-ins for its name, and nearly every request needs one of these four.
-- So they call the original by its OID, with an argument too many. The planner inlines no such call, and the built-in ignores it.
CREATE OR REPLACE FUNCTION zoneproof.spare_argument() RETURNS boolean RETURN true;
CREATE OR REPLACE FUNCTION zoneproof.own_current_setting(text, boolean) RETURNS text STABLE PARALLEL SAFE COST 1 RETURN pg_catalog.current_setting($1, $2);
CREATE OR REPLACE FUNCTION zoneproof.own_pg_current_xact_id_if_assigned() RETURNS xid8 STABLE COST 1 RETURN pg_catalog.pg_current_xact_id_if_assigned();
CREATE OR REPLACE FUNCTION zoneproof.own_pg_current_xact_id() RETURNS xid8 STABLE COST 1 RETURN pg_catalog.pg_current_xact_id();
CREATE OR REPLACE FUNCTION zoneproof.own_pg_current_snapshot() RETURNS pg_snapshot STABLE PARALLEL SAFE COST 1 RETURN pg_catalog.pg_current_snapshot();
UPDATE pg_proc SET prosqlbody = zoneproof.as_tree(regexp_replace(prosqlbody::text, ':args (?:<>|[(]([^)]*)[)])', E':args (\\1 ' || spare || ')'))
FROM (SELECT substring(prosqlbody::text, '[{]CONST [^}]*[}]') FROM pg_proc WHERE oid = 'zoneproof.spare_argument'::regproc) AS constant (spare)
WHERE oid = ANY ('{zoneproof.own_current_setting, zoneproof.own_pg_current_xact_id_if_assigned,
    zoneproof.own_pg_current_xact_id, zoneproof.own_pg_current_snapshot}'::regproc[]);

CREATE OR REPLACE FUNCTION zoneproof.given_query() RETURNS text STABLE PARALLEL SAFE
RETURN CASE WHEN strpos(zoneproof.context_text(), E'\n') > 0 OR zoneproof.refuse_built_in('current_query')
    THEN substr(zoneproof.context_text(), strpos(zoneproof.context_text(), E'\n') + 1) END;

SELECT zoneproof.wrap(built_in::regprocedure, format('CASE WHEN zoneproof.is_unwrapped() THEN %%s ELSE %s END', given)) FROM (VALUES
    ('current_query()', 'zoneproof.given_query()'),
    ('inet_client_addr()', $$zoneproof.fact('client_addr', 'inet_client_addr')::inet$$),
    ('inet_client_port()', $$zoneproof.fact('client_port', 'inet_client_port')::integer$$),
    ('inet_server_addr()', $$zoneproof.fact('server_addr', 'inet_server_addr')::inet$$),
    ('inet_server_port()', $$zoneproof.fact('server_port', 'inet_server_port')::integer$$)) AS facts (built_in, given);

-- These take or give the pids of backends, which are not those of sessions even on a lone shard.
SELECT zoneproof.wrap(oid, zoneproof.refusal_of(proname, 'rest')) FROM pg_proc
WHERE oid < 16384 AND proname IN ('pg_blocking_pids', 'pg_safe_snapshot_blocking_pids', 'pg_isolation_test_session_is_blocked');

-- The cluster's ids begin at 2^56, and the low bits of one are not the xmin of its rows.
CREATE OR REPLACE FUNCTION zoneproof.of_a_shard(id xid8) RETURNS xid8
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
BEGIN
    IF id OPERATOR(pg_catalog.>=) '72057594037927936' THEN
        PERFORM zoneproof.refuse('casting the id of a transaction to xid is not supported', 'The id is the cluster''s, and xmin is one shard''s. Store the id in a column of type xid8.');
    END IF;
    RETURN id;
END $$;

-- The rest are right as they are on a lone shard.
CREATE OR REPLACE FUNCTION zoneproof.wrap_for_several() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The shard still gives the transaction an id of its own, so asking for one counts as a write, and fails on a replica.
    PERFORM zoneproof.wrap(oid, format(
        'CASE WHEN zoneproof.tells_own(''ids'') THEN %%1$s WHEN %%1$s IS NOT NULL OR zoneproof.fact(''assigned'', %1$L)::boolean '
        'THEN zoneproof.fact(''transaction'', %1$L)::%2$s END', proname, prorettype::regtype))
    FROM pg_proc WHERE oid < 16384 AND proname IN ('txid_current', 'txid_current_if_assigned', 'pg_current_xact_id', 'pg_current_xact_id_if_assigned');
    ALTER FUNCTION pg_catalog.xid(xid8) STABLE; -- or a constant would be cast before the wrapper is inlined
    PERFORM zoneproof.wrap('xid(xid8)'::regprocedure, 'pg_catalog.xid(zoneproof.of_a_shard($1))');
    PERFORM zoneproof.wrap(oid, zoneproof.refusal_of(proname, CASE WHEN starts_with(proname, 'pg_stat_get_') THEN 'counters' ELSE 'rest' END))
    FROM pg_proc WHERE oid < 16384 AND NOT proretset AND prorettype <> 'record'::regtype
        AND oid <> 'pg_relation_size(regclass)'::regprocedure -- which calls the other
        AND (starts_with(proname, 'pg_stat_get_') OR oid = 'age(xid)'::regprocedure OR proname = ANY ('{
            pg_current_snapshot, txid_current_snapshot, pg_export_snapshot, pg_xact_status, txid_status, pg_xact_commit_timestamp, mxid_age,
            pg_relation_size, pg_table_size, pg_indexes_size, pg_total_relation_size, pg_database_size, pg_tablespace_size,
            pg_current_wal_lsn, pg_current_wal_insert_lsn, pg_current_wal_flush_lsn, pg_last_wal_receive_lsn, pg_last_wal_replay_lsn,
            pg_last_xact_replay_timestamp, pg_is_wal_replay_paused, pg_get_wal_replay_pause_state,
            brin_summarize_new_values, brin_summarize_range, brin_desummarize_range, gin_clean_pending_list, currtid2}')
            -- Clients get shard 0's answer to these, as they get its catalogs.
            OR zoneproof.this_shard() <> 0 AND proname = ANY ('{
            pg_postmaster_start_time, pg_conf_load_time, pg_relation_filenode, pg_relation_filepath, pg_filenode_relation}'));
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.wrap_for_several FROM PUBLIC;

SELECT zoneproof.wrap_for_several() WHERE zoneproof.shard_count() > 1;

CREATE OR REPLACE VIEW zoneproof.wrapped (oid, name) AS
SELECT p.oid, proname FROM pg_proc p WHERE p.oid = ANY (ARRAY(
    SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid < 16384 AND refclassid = 'pg_proc'::regclass
        AND refobjid = ANY ('{zoneproof.is_unwrapped,zoneproof.tells_own,zoneproof.of_a_shard}'::regproc[])));

-- The wrappers that stored expressions call, in the JSON form of catalog.StoredCalls. Routers don't read all of those.
CREATE OR REPLACE FUNCTION zoneproof.stored_calls() RETURNS json STABLE
RETURN (SELECT json_build_object(
        'by_writes', json_agg(DISTINCT name ORDER BY name) FILTER (WHERE by_writes),
        'by_values', json_agg(DISTINCT name ORDER BY name) FILTER (WHERE NOT by_writes))
    FROM (
        SELECT adbin, true FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid WHERE relnamespace <> 'zoneproof'::regnamespace
        UNION ALL SELECT conbin, contypid = 0 FROM pg_constraint WHERE oid >= 16384
        UNION ALL SELECT tgqual, true FROM pg_trigger WHERE NOT zoneproof.bounds_rows(tgfoid)
        UNION ALL SELECT typdefaultbin, true FROM pg_type WHERE oid >= 16384
        UNION ALL SELECT proargdefaults, false FROM pg_proc WHERE oid >= 16384
    ) AS stored (tree, by_writes), regexp_matches(tree::text, 'funcid ([0-9]+) ', 'g') AS called,
    jsonb_object_field_text((SELECT jsonb_object_agg(oid, name) || '{"2648": "statement_timestamp"}' FROM zoneproof.wrapped), called[1]) AS name
    WHERE name IS NOT NULL);

-- An aggregate calls its functions with no planner in between. One that an earlier release took holds up no other DDL.
CREATE OR REPLACE VIEW zoneproof.wrapper_violations (message, hint) AS
SELECT format('the built-in %s cannot be a part of an aggregate', name), 'Call it from a function of your own, and use that.'
FROM pg_aggregate JOIN zoneproof.wrapped w ON w.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn)
JOIN pg_proc p ON p.oid = aggfnoid WHERE p.oid >= 16384 AND age(p.xmin) <= 0;
