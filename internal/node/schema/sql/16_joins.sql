-- A shard joins in one transaction of DDL on all shards, itself included (rule 36). Package transfer makes these calls.

-- The node's own begin_ddl and end_ddl. Its session has muted the trigger that records definitions.
CREATE OR REPLACE FUNCTION zoneproof.begin_own_ddl() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.begin_ddl(NULL, convert_to(secret, 'UTF8')) FROM zoneproof.installation;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.end_own_ddl() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET session_replication_role = origin AS $$
BEGIN
    PERFORM zoneproof.end_ddl(convert_to(secret, 'UTF8')) FROM zoneproof.installation;
END $$;

CREATE OR REPLACE VIEW zoneproof.join_obstacles (message) AS
SELECT format('the index %s is unfinished: let its build end, or drop it', indexrelid::regclass) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
WHERE NOT indisvalid AND relkind = 'i' AND indexrelid NOT IN (SELECT name FROM zoneproof.moving_indexes)
UNION ALL SELECT 'a load is unfinished, and counts its rows by shard: finish it first' FROM pg_namespace WHERE nspname = 'zoneproof_load'
UNION ALL SELECT 'a vouch has left its ranges or its tables in doubt: see zoneproof status' WHERE zoneproof.doubts_copies() OR EXISTS (TABLE zoneproof.map_doubts);

CREATE OR REPLACE FUNCTION zoneproof.raise_count(shards integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
    LOCK zoneproof.holdings IN EXCLUSIVE MODE;
    PERFORM zoneproof.forget_being_alone() WHERE zoneproof.shard_count() = 1; -- as does each shard that was added to a lone founder
    INSERT INTO zoneproof.holdings SELECT generate_series(0, shards - 1), 0, '{}' ON CONFLICT DO NOTHING;
    UPDATE zoneproof.installation SET format = 2 WHERE format = 1; -- which release 0.2.0 refuses to serve
    PERFORM zoneproof.define_constant('shard_count', shards), zoneproof.relist('', '{""}');
END $$;

-- An old shard's part begins so. It returns the catalog's next version. Again is as in wire.JoinCall.
CREATE OR REPLACE FUNCTION zoneproof.admit_shard(newcomer integer, again boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.begin_own_ddl();
    IF (SELECT count(*) FROM zoneproof.holdings) <> newcomer THEN
        RAISE serialization_failure USING MESSAGE = format('shard %s is not the next to join', newcomer);
    END IF;
    PERFORM zoneproof.refuse(message, '') FROM zoneproof.join_obstacles WHERE NOT again;
    PERFORM zoneproof.retire_uniques(ARRAY(SELECT id FROM zoneproof.uniques)); -- an unfinished drop is an obstacle on shard 0
    PERFORM zoneproof.raise_count(newcomer + 1);
    PERFORM zoneproof.admit_second(again) WHERE newcomer = 1;
    PERFORM zoneproof.end_own_ddl();
    RETURN (SELECT version FROM zoneproof.ddl);
END $$;

-- In place of that, shard 0 only shows what it has to a shard that has lost its own join.
CREATE OR REPLACE FUNCTION zoneproof.lend_schema(newcomer integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    LOCK zoneproof.ddl IN ROW SHARE MODE;
    PERFORM zoneproof.refuse('it has lost that join too', '') WHERE zoneproof.shard_count() <= newcomer;
    PERFORM zoneproof.refuse('a vouch has left its reference tables in doubt: make them right, and run zoneproof.end_doubt for each as its superuser', '')
    FROM zoneproof.doubted_tables WHERE copied;
END $$;

-- The next few are for the new shard.
CREATE OR REPLACE FUNCTION zoneproof.require_unjoined() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    LOCK zoneproof.ddl IN EXCLUSIVE MODE;
    IF zoneproof.has_joined() THEN
        RAISE serialization_failure USING MESSAGE = 'it has joined already';
    END IF;
END $$;

-- Its founding owner is zoneproof_builder, which keeps only the right to make objects.
CREATE OR REPLACE FUNCTION zoneproof.clear_site(locale text, present bigint, shards integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
    PERFORM zoneproof.refuse(format('it was founded with the locale %s, but the cluster has %s', zoneproof.database_locale(), locale), '')
    WHERE zoneproof.database_locale() <> locale;
    UPDATE zoneproof.ddl SET version = present;
    PERFORM zoneproof.begin_own_ddl();
    PERFORM zoneproof.raise_count(shards);
    ALTER ROLE zoneproof_builder NOLOGIN NOCREATEROLE;
    REVOKE zoneproof_operator, zoneproof_consumer FROM zoneproof_builder;
    EXECUTE format('ALTER DATABASE %1$I OWNER TO CURRENT_USER; GRANT CREATE ON DATABASE %1$I TO zoneproof_builder', current_database());
    ALTER SCHEMA public OWNER TO zoneproof_builder;
    GRANT EXECUTE ON FUNCTION zoneproof.run_script TO zoneproof_builder;
END $$;

-- Has the settings that a dump counts on. But SQL can't name the schema of the operator in IS DISTINCT FROM, NULLIF, CASE or USING.
-- With no path to it, those would fail, or compare a citext as text.
CREATE OR REPLACE FUNCTION zoneproof.run_script(script text) RETURNS text
LANGUAGE plpgsql SET search_path = '' SET check_function_bodies = off SET xmloption = content AS $$
BEGIN
    PERFORM set_config('search_path', concat_ws(', ', 'pg_catalog', string_agg(DISTINCT oprnamespace::regnamespace::text, ', ')), true)
    FROM pg_operator WHERE oprname = '=' AND oid >= 16384;
    EXECUTE script;
    RETURN NULL;
END $$;

-- PostgreSQL has no statement for this.
CREATE OR REPLACE FUNCTION zoneproof.give_extension(quoted text, owner regrole) RETURNS void
LANGUAGE sql BEGIN ATOMIC
    WITH given AS (UPDATE pg_extension SET extowner = owner WHERE quote_ident(extname) = quoted RETURNING oid)
    UPDATE pg_shdepend SET refobjid = owner FROM given WHERE classid = 'pg_extension'::regclass AND objid = given.oid AND deptype = 'o';
END;

CREATE OR REPLACE FUNCTION zoneproof.column_number(relation regclass, name name) RETURNS smallint
STABLE RETURN (SELECT attnum FROM pg_attribute WHERE attrelid = relation AND attname = name);

-- Takes shard 0's start, and its stride among so many shards. Nothing is drawn before deal_sequences.
CREATE OR REPLACE FUNCTION zoneproof.take_part(sequence regclass, first bigint, stride bigint, among integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    start constant bigint := first + stride / among * zoneproof.this_shard();
BEGIN
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s START %s RESTART', sequence, stride, start);
    INSERT INTO zoneproof.interleaved (relid, start, increment) VALUES (sequence, start, stride);
END $$;

CREATE OR REPLACE FUNCTION zoneproof.finish_site() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
    UPDATE zoneproof.ddl SET repair = NULL, time_making_checks = ARRAY(SELECT oid FROM zoneproof.time_making_checks);
    PERFORM zoneproof.touch_everything();
    PERFORM zoneproof.repair_tables(); -- which adds only our triggers, since the dump had the guards
    PERFORM zoneproof.refuse(format('a function wrote to %s while the schema was being made', relid::regclass), '')
    FROM zoneproof.placements WHERE pg_relation_size(relid) > 0;
    PERFORM zoneproof.end_own_ddl();
END $$;

-- A copy's triggers are muted by ENABLE REPLICA, so the join's session would fire just those. This spares it them, and returns the script that puts them back.
CREATE OR REPLACE FUNCTION zoneproof.mute_copies_in_join() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    reread constant text := 'UPDATE pg_catalog.pg_class SET relhastriggers = relhastriggers WHERE oid IN (SELECT relid FROM zoneproof.placements WHERE copied);';
    muted constant oid[] := ARRAY(SELECT t.oid FROM pg_trigger t JOIN zoneproof.placements ON relid = tgrelid WHERE copied AND tgenabled = 'R');
BEGIN
    UPDATE pg_trigger SET tgenabled = 'D' WHERE oid = ANY (muted);
    EXECUTE reread;
    RETURN format('UPDATE pg_catalog.pg_trigger SET tgenabled = ''R'' WHERE oid = ANY (%L);', muted) || reread;
END $$;

-- In the JSON form of transfer's tables.
CREATE OR REPLACE FUNCTION zoneproof.describe_copied_tables() RETURNS json
LANGUAGE sql STABLE BEGIN ATOMIC
    SELECT coalesce(json_agg(json_build_object('OID', relid::bigint, 'Name', name, 'OwnerOID', relowner::bigint, 'Forced', relforcerowsecurity,
        'Columns', (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
            WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
        'Fields', zoneproof.exact_fields(relid, ARRAY(TABLE zoneproof.inexact_types))) ORDER BY name COLLATE "C"), '[]')
    FROM zoneproof.placements JOIN pg_class c ON c.oid = relid, format('%s.%I', relnamespace::regnamespace, relname) AS name WHERE copied;
END;

-- The rest is for all shards. These locks also make record_ddl refuse what an earlier catalog has routed to those relations.
-- It returns wire.Joined's Reached, or null if one of them is in use.
CREATE OR REPLACE FUNCTION zoneproof.stop_draws(newcomer integer, again boolean) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
DECLARE
    statement text;
BEGIN
    UPDATE zoneproof.interleaved SET increment = increment / newcomer * (newcomer + 1), since = version FROM zoneproof.ddl
    WHERE NOT (again AND zoneproof.this_shard() = newcomer); -- which was lent the present stride
    FOR statement IN
        SELECT format('LOCK %s IN EXCLUSIVE MODE', relid::regclass) FROM zoneproof.placements WHERE copied
        UNION ALL SELECT format('ALTER SEQUENCE %s INCREMENT %s', relid::regclass, increment) FROM zoneproof.interleaved
    LOOP
        EXECUTE statement;
    END LOOP;
    RETURN (SELECT coalesce(jsonb_object_agg(relid::regclass, jsonb_build_object('last', last_value, 'called', is_called))
            FILTER (WHERE zoneproof.this_shard() <> newcomer), '{}')
        FROM zoneproof.interleaved, pg_get_sequence_data(relid));
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RETURN NULL;
END $$;

-- Has each part go on with its first value that no shard has reached.
CREATE OR REPLACE FUNCTION zoneproof.deal_sequences(reached jsonb, "at" timestamptz) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET event_triggers = off AS $$
BEGIN
    PERFORM zoneproof.setval(relid, (sign(unit::numeric) * max(sign(unit::numeric) * (last + called::integer * unit)) - bool_or(called)::integer * unit)::bigint, bool_or(called))
    FROM jsonb_array_elements(reached) AS shards (shard), jsonb_each(shard) JOIN zoneproof.interleaved ON relid = key::regclass,
        jsonb_to_record(value) AS (last numeric, called boolean), zoneproof.declared_increment(relid, increment) AS unit
    GROUP BY relid, unit;
    PERFORM zoneproof.touch('pg_class', relid) FROM zoneproof.interleaved;
    PERFORM set_config('zoneproof.ddl_start', "at"::text, true);
    PERFORM zoneproof.note_restarts(), zoneproof.record_ddl();
    DELETE FROM zoneproof.touched;
    INSERT INTO zoneproof.joins SELECT max(shard), clock_timestamp() FROM zoneproof.holdings ON CONFLICT DO NOTHING;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.begin_own_ddl, zoneproof.end_own_ddl, zoneproof.raise_count, zoneproof.admit_shard, zoneproof.lend_schema, zoneproof.require_unjoined, zoneproof.clear_site, zoneproof.run_script,
    zoneproof.give_extension, zoneproof.take_part, zoneproof.finish_site, zoneproof.mute_copies_in_join, zoneproof.describe_copied_tables, zoneproof.stop_draws, zoneproof.deal_sequences FROM PUBLIC;
