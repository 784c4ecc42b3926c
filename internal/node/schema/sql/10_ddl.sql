-- DDL runs only between begin_ddl and end_ddl. The node calls them for a statement, and 10_code_ddl.sql for code.
--
-- Their queries look objects up one by one. Each is planned once, and with an index, since the catalogs may grow meanwhile.
-- Event triggers may fire under the watch of dynamic SQL, and keep their own queries from it.

CREATE OR REPLACE FUNCTION zoneproof.begin_ddl(routed bigint, secret bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET event_triggers = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    raised bigint;
BEGIN
    PERFORM zoneproof.require_node(secret);
    -- Waits for other DDL. Unlike a row lock, it then takes in invalidations.
    LOCK zoneproof.ddl IN EXCLUSIVE MODE;
    PERFORM zoneproof.require_catalog(routed);
    IF zoneproof.own_pg_current_xact_id_if_assigned() IS NULL THEN
        PERFORM zoneproof.undo_strays() FROM zoneproof.ddl WHERE roles IS DISTINCT FROM zoneproof.roles_digest();
    ELSIF zoneproof.may_have_changed_catalogs() THEN
        PERFORM zoneproof.refuse_uncoordinated();
    END IF;
    IF NOT zoneproof.is_author() THEN
        -- Fails with 40001 if the snapshot is older than the last DDL, and would
        -- hide some of it from the guards.
        UPDATE zoneproof.ddl SET version = version + 1, statement = 0, catalog_writes = NULL, author = zoneproof.own_pg_current_xact_id()
        RETURNING version INTO raised;
        PERFORM zoneproof.define_constant('catalog_version', raised);
        PERFORM zoneproof.touch_everything() WHERE zoneproof.has_touched_everything(); -- as a migration or a superuser has left it
    END IF;
    PERFORM zoneproof.distrust_triggers() WHERE zoneproof.own_current_setting('zoneproof.traced', true) IS DISTINCT FROM '0';
    PERFORM zoneproof.unwrap_checks(), zoneproof.allow_doubted_reads(after_ddl => false);
    PERFORM zoneproof.lend_settings() WHERE zoneproof.is_storing_settings();
    UPDATE zoneproof.ddl SET permitted = true, named = false, statement = statement + 1;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.end_ddl(secret bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET event_triggers = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    latest zoneproof.ddl;
    roles_now bytea;
BEGIN
    PERFORM zoneproof.require_node(secret);
    PERFORM zoneproof.set_config('zoneproof.traced_ddl', '', true);
    PERFORM zoneproof.recall_settings() WHERE zoneproof.is_storing_settings();
    roles_now := zoneproof.roles_digest();
    SELECT * INTO latest FROM zoneproof.ddl;
    PERFORM zoneproof.touch_locked(again => NOT latest.named), zoneproof.touch_unnamed();
    IF NOT latest.named THEN -- REASSIGN OWNED locks no function or type
        PERFORM zoneproof.touch_everything() WHERE zoneproof.outline() <> zoneproof.recent_ddl() ->> 'outline' AND EXISTS (
            SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND age(xmin) <= 0
            UNION ALL SELECT FROM pg_cast WHERE oid >= 16384);
    END IF;
    PERFORM zoneproof.register_tables(), zoneproof.verify_tables();
    IF zoneproof.has_touched_index() THEN
        PERFORM zoneproof.refuse(format('%s must keep the triggers of its global index', relid::regclass),
            'Drop the index with zoneproof.drop_global_index.') FROM zoneproof.missing_index_triggers;
    END IF;
    IF roles_now IS DISTINCT FROM latest.roles THEN
        PERFORM zoneproof.refuse(message, hint) FROM zoneproof.role_violations;
        DELETE FROM zoneproof.stored_settings WHERE role <> 0 AND role NOT IN (SELECT oid FROM pg_authid);
        DELETE FROM zoneproof.role_limits WHERE role NOT IN (SELECT oid FROM pg_authid);
        PERFORM zoneproof.record_role_names(latest.version), zoneproof.relist('', '{""}');
    END IF;
    IF zoneproof.has_touched('pg_proc') THEN
        PERFORM zoneproof.refuse(message, hint) FROM zoneproof.wrapper_violations;
        PERFORM zoneproof.harden_clocks();
    END IF;
    -- A new index's entries were lost with it: see MarkEntriesLost.
    IF zoneproof.repeats_lost_ddl() THEN -- other DDL must take no lock on the entries
        INSERT INTO zoneproof.entries SELECT id, '', -1, 0 FROM zoneproof.global_indexes WHERE relid IS NOT NULL
        UNION ALL SELECT index, ''::bytea, -1, 0 FROM zoneproof.constraint_marks ON CONFLICT DO NOTHING;
        PERFORM zoneproof.doubt_marked_tables();
    ELSIF zoneproof.doubts_copies() THEN
        PERFORM zoneproof.trust_unmarked_tables();
    END IF;
    PERFORM zoneproof.place_sequences(), zoneproof.learn_alphabets();
    PERFORM zoneproof.stop_repeated_sequences() WHERE zoneproof.repeats_lost_ddl();
    PERFORM zoneproof.watch_unsharded() WHERE zoneproof.this_shard() <> 0;
    PERFORM zoneproof.bound_touched_rows(), zoneproof.wrap_checks(), zoneproof.deparse(), zoneproof.record_objects(latest.version);
    PERFORM zoneproof.verify_validated_times(), zoneproof.keep_runners(), zoneproof.weigh_catalog(32 * 1024 * 1024);
    PERFORM zoneproof.record_ddl(), zoneproof.allow_doubted_reads(after_ddl => true);
    UPDATE zoneproof.ddl SET permitted = false, repair = NULL, roles = roles_now, fingerprint = zoneproof.fingerprint(), catalog_writes = zoneproof.catalog_writes();
    DELETE FROM zoneproof.touched;
END $$;

-- callers is the stack above the DDL, which is empty for a client's own statement.
CREATE OR REPLACE FUNCTION zoneproof.require_permit(callers text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM zoneproof.ddl
    WHERE permitted AND zoneproof.is_author()
        AND (callers = '' OR starts_with(callers, 'SQL statement "' || repair || E'"\n')
            OR repair IS NULL AND coalesce(callers = zoneproof.code_callers(), zoneproof.is_in_block(callers)));
    IF NOT FOUND THEN
        PERFORM zoneproof.refuse('DDL must reach every shard',
            'Send it as a statement of its own, or in PL/pgSQL whose statement uses no sharded table.');
    END IF;
END $$;

-- The stack above an event trigger's function, which calls this.
CREATE OR REPLACE FUNCTION zoneproof.ddl_callers() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    RETURN array_to_string((string_to_array(stack, E'\n'))[3:], E'\n');
END $$;

-- The node itself, these functions, and the scripts of trusted extensions.
CREATE OR REPLACE FUNCTION zoneproof.is_superuser() RETURNS boolean
STABLE RETURN (SELECT rolsuper FROM pg_roles WHERE rolname = current_user);

-- Indexes are built and dropped CONCURRENTLY, and a schema's are rebuilt, outside any
-- transaction that could hold a permit. Only a router sends a statement so.
CREATE OR REPLACE FUNCTION zoneproof.maintains_indexes(tag text, callers text) RETURNS boolean
STABLE SECURITY DEFINER
RETURN callers = '' AND NOT zoneproof.is_author()
    AND (tag = 'REINDEX' OR tag IN ('CREATE INDEX', 'DROP INDEX') AND current_query() ~* 'concurrently');

CREATE OR REPLACE FUNCTION zoneproof.before_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    callers text := zoneproof.ddl_callers();
BEGIN
    IF zoneproof.is_superuser() OR zoneproof.maintains_indexes(tg_tag, callers) OR zoneproof.refreshes_view(tg_tag, callers) THEN
        RETURN;
    ELSIF tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
        PERFORM zoneproof.refuse('this REFRESH MATERIALIZED VIEW is not supported', 'Send it as a statement of its own.');
    END IF;
    PERFORM zoneproof.require_permit(callers);
    IF callers <> '' AND callers = zoneproof.code_callers() AND current_user <> coalesce(nullif(current_setting('role'), 'none'), session_user) THEN
        PERFORM zoneproof.refuse('DDL in a function that takes another role than its caller''s is not supported', 'Call it as its owner.');
    END IF;
    IF tg_tag IN ('ALTER TYPE', 'ALTER TABLE') AND zoneproof.own_current_query() ~* '\m(drop|rename)\M' THEN
        PERFORM zoneproof.lock_holders_first();
    END IF;
    PERFORM zoneproof.lift_triggers(nullif(current_setting('zoneproof.altered', true), '')::jsonb) WHERE tg_tag = 'ALTER TABLE' AND callers = '';
    IF tg_tag IN ('CREATE TABLE AS', 'SELECT INTO', 'CREATE MATERIALIZED VIEW') AND zoneproof.shard_count() > 1
        AND NOT (tg_tag <> 'SELECT INTO' AND callers = '' AND zoneproof.own_current_query() LIKE '% WITH NO DATA') -- as routers spell it
        AND NOT (tg_tag = 'CREATE MATERIALIZED VIEW' AND callers <> '') -- see verify_materialized
    THEN
        PERFORM zoneproof.refuse(format('%s would run its query on each shard alone', tg_tag),
            'Use CREATE TABLE, then INSERT.');
    ELSIF tg_tag IN ('ALTER SEQUENCE', 'ALTER TABLE') AND zoneproof.this_shard() <> 0 THEN
        PERFORM zoneproof.revive_sequences(tg_tag);
    ELSIF tg_tag = 'CREATE PUBLICATION' THEN
        PERFORM zoneproof.refuse('publications are not supported', 'Nothing outside the shard can subscribe to one.');
    END IF;
    PERFORM zoneproof.begin_ddl_audit();
END $$;

CREATE OR REPLACE FUNCTION zoneproof.after_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET debug_print_rewritten = off SET debug_print_plan = off AS $$
DECLARE
    callers text := zoneproof.ddl_callers();
BEGIN
    IF zoneproof.is_superuser() THEN
        PERFORM zoneproof.touch_later() WHERE strpos(callers, 'function zoneproof.') = 0 AND tg_tag <> 'REINDEX';
    ELSIF zoneproof.maintains_indexes(tg_tag, callers) THEN
        PERFORM zoneproof.leave_unfinished(tg_tag);
    ELSIF zoneproof.refreshes_view(tg_tag, callers) THEN
        PERFORM zoneproof.show_stored_queries(objid) FROM pg_event_trigger_ddl_commands() WHERE tg_tag = 'REFRESH MATERIALIZED VIEW';
    ELSIF (CASE WHEN callers = '' OR callers = zoneproof.code_callers() THEN true ELSE zoneproof.note_block_ddl(callers) END) THEN
        PERFORM zoneproof.end_ddl_audit(tg_tag);
        PERFORM zoneproof.set_config('zoneproof.new_uniques', '', true) WHERE callers <> '';
        PERFORM zoneproof.touch_named(), zoneproof.repair_tables();
        PERFORM zoneproof.report_new_keys() WHERE callers <> '';
        PERFORM zoneproof.drop_copied_moving_indexes() WHERE tg_tag IN ('CREATE TABLE', 'CREATE SCHEMA');
    END IF;
END $$;
