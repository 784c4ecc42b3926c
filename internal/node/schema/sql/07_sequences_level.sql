-- The shards' parts of an interleaved sequence keep level with each other. Routers carry a part's level, which is
-- a wire.Level, to the others. A part only ever uses values up to get there, so none can be given twice.
--
-- A level from before a setval or a RESTART must not undo that. So each of those resets has a higher number than the last,
-- which is kept in a hidden twin of the sequence. A rollback, a snapshot or a failover then treats the number just as it does the value.
-- The column resets has the number too, once its transaction has ended. Until then the reset is pending, and may have yet to reach other shards.

CREATE OR REPLACE FUNCTION zoneproof.twin_name(source oid) RETURNS text
IMMUTABLE RETURN 'zoneproof.resets_of_' || source::text;

CREATE OR REPLACE FUNCTION zoneproof.last_reset(source oid) RETURNS bigint
RETURN coalesce(pg_sequence_last_value(to_regclass(zoneproof.twin_name(source))), 0);

-- All shards are given one time, so they agree on the number even if the last reset reached only some.
CREATE OR REPLACE FUNCTION zoneproof.next_reset(source oid, "at" timestamptz) RETURNS bigint
RETURN greatest(zoneproof.last_reset(source) + 1, (extract(epoch FROM "at") * 1000000)::bigint);

CREATE OR REPLACE FUNCTION zoneproof.set_part(source regclass, value bigint, called boolean, "at" timestamptz) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    number bigint;
BEGIN
    -- Transactions take turns, so that all shards have their resets in one order.
    PERFORM pg_advisory_xact_lock(0x7A700007, source::oid::integer);
    UPDATE zoneproof.interleaved SET resets = zoneproof.next_reset(source, "at")
    WHERE relid = source AND file = pg_relation_filenode(source) RETURNING resets INTO number; -- or else it is part of a RESTART
    BEGIN -- rolling this block back frees the lock, and undoes no setval
        PERFORM pg_advisory_xact_lock(0x7A700008, source::oid::integer);
        -- The value comes first, since describe_part reads the number first, and takes no lock.
        PERFORM setval(source, value, called), setval(to_regclass(zoneproof.twin_name(source)), number);
        RAISE SQLSTATE 'ZP0SL';
    EXCEPTION WHEN SQLSTATE 'ZP0SL' THEN
        NULL;
    END;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.set_part FROM PUBLIC;

-- Whatever DDL may move a sequence gives it a new file, which a rollback drops. Its twin gets one too.
CREATE OR REPLACE FUNCTION zoneproof.note_restarts() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    source oid;
    number bigint;
BEGIN
    FOR source IN
        UPDATE zoneproof.interleaved SET file = relfilenode FROM zoneproof.touched_in('pg_class') AS id JOIN pg_class c ON c.oid = id
        WHERE relid = id AND file IS DISTINCT FROM relfilenode RETURNING relid
    LOOP
        IF to_regclass(zoneproof.twin_name(source)) IS NULL THEN
            EXECUTE format('CREATE SEQUENCE %s MINVALUE 0', zoneproof.twin_name(source));
        ELSE
            number := zoneproof.next_reset(source, zoneproof.ddl_start());
            EXECUTE format('ALTER SEQUENCE %s RESTART', zoneproof.twin_name(source));
            PERFORM setval(zoneproof.twin_name(source), number);
            UPDATE zoneproof.interleaved SET resets = number WHERE relid = source;
        END IF;
    END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.note_restarts FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.forget_interleaved(source oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM zoneproof.interleaved WHERE relid = source;
    EXECUTE format('DROP SEQUENCE %s', zoneproof.twin_name(source));
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.forget_interleaved FROM PUBLIC;

-- Null for a part that is unused, or used up. A vouch may have stopped that one, and the others must not follow.
CREATE OR REPLACE FUNCTION zoneproof.describe_part(source regclass) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    number bigint := zoneproof.last_reset(source);
BEGIN
    RETURN (SELECT concat_ws(' ', last, since, number, number <> resets, increment, CASE WHEN increment > 0 THEN seqmax ELSE seqmin END - increment)
        FROM zoneproof.interleaved JOIN pg_sequence ON seqrelid = relid, pg_sequence_last_value(source) AS last
        WHERE relid = source AND last::numeric + increment BETWEEN seqmin AND seqmax);
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.describe_part FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.may_draw() RETURNS boolean
STABLE RETURN current_setting('transaction_read_only') = 'off';

-- Nearly every insert calls the next two. So they have only simple expressions, and spell out each name in place of a SET clause.

-- Gives only the last value of a part whose last reset the node knows.
CREATE OR REPLACE FUNCTION zoneproof.read_parts(secret bytea, names text[], resets bigint[]) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    source pg_catalog.regclass;
    last pg_catalog.int8;
    told pg_catalog.text := CASE WHEN zoneproof.require_node(secret) THEN '' END;
BEGIN
    FOR i IN 1..pg_catalog.cardinality(names) LOOP
        source := pg_catalog.to_regclass(names[i]);
        last := zoneproof.own_pg_sequence_last_value(source); -- which waits for DDL
        told := pg_catalog.concat(told,
            CASE WHEN zoneproof.last_reset(source) OPERATOR(pg_catalog.=) resets[i] THEN last::pg_catalog.text ELSE zoneproof.describe_part(source) END, ',');
    END LOOP;
    RETURN told;
END $$;

-- Describes each part that the transaction may have drawn from. It keeps such a lock through any rollback to a savepoint.
CREATE OR REPLACE FUNCTION zoneproof.read_used_parts(secret bytea) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
BEGIN
    PERFORM zoneproof.require_node(secret);
    RETURN to_json(ARRAY(
        SELECT json_build_object('Name', (pg_identify_object_as_address('pg_class'::regclass, relid, 0)).object_names, 'Part', zoneproof.describe_part(relid))
        FROM zoneproof.interleaved WHERE relid = ANY (ARRAY(SELECT relation FROM zoneproof.own_locks WHERE mode = 'RowExclusiveLock'))));
END $$;

-- Each part has four numbers: its last reset, the mask that makes its values positions, and the first and the last position from which to draw.
-- It takes no lock. A setval that comes meanwhile loses one value, or the few up to that last position if it falls between the two.
CREATE OR REPLACE FUNCTION zoneproof.close_gaps(secret bytea, names text[], numbers bigint[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    source pg_catalog.regclass;
    last pg_catalog.int8;
BEGIN
    IF zoneproof.require_node(secret) AND zoneproof.may_draw() THEN
        FOR i IN 1..pg_catalog.cardinality(names) LOOP
            source := pg_catalog.to_regclass(names[i]);
            last := pg_catalog.int8xor(zoneproof.own_pg_sequence_last_value(source), numbers[i][2]); -- which waits for DDL
            CONTINUE WHEN zoneproof.last_reset(source) OPERATOR(pg_catalog.<>) numbers[i][1];
            WHILE last OPERATOR(pg_catalog.>=) numbers[i][3] AND last OPERATOR(pg_catalog.<=) numbers[i][4] LOOP
                last := pg_catalog.int8xor(pg_catalog.nextval(source), numbers[i][2]);
            END LOOP;
        END LOOP;
    END IF;
END $$;

-- Uses up this part's values as far as a level, but no more than a billion.
CREATE OR REPLACE FUNCTION zoneproof.catch_up(secret bytea, name text, level_since bigint, level_reset bigint, level bigint, pending boolean)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    source regclass := to_regclass(name);
    own_since bigint;
    step bigint;
    beyond bigint;
    behind numeric;
    last numeric := CASE WHEN zoneproof.require_node(secret) THEN pg_sequence_last_value(source) END; -- which waits for DDL
BEGIN
    SELECT since, increment INTO own_since, step FROM zoneproof.interleaved WHERE relid = source;
    beyond := CASE WHEN step > 0 THEN level ELSE ~level END;
    IF last IS NULL THEN
        last := zoneproof.last_drawn(source, step);
    END IF;
    IF div(beyond - last, step) > 0 IS NOT TRUE THEN
        RETURN;
    END IF;
    -- A setval that is still on its way here would go back behind what this part gives meanwhile. It may also have failed.
    IF pending THEN
        FOR pause IN 1..200 LOOP
            EXIT WHEN own_since <> level_since OR zoneproof.last_reset(source) >= level_reset;
            PERFORM pg_sleep(0.005);
        END LOOP;
    END IF;
    BEGIN -- rolling this block back frees the lock, and undoes no draw
        IF zoneproof.own_pg_advisory_xact_lock_shared(0x7A700008, source::oid::integer) IS NOT NULL
            AND (own_since, zoneproof.last_reset(source)) <= (level_since, level_reset)
        THEN
            behind := div(beyond::numeric - pg_sequence_last_value(source), step);
            IF behind <= 1000 IS NOT TRUE THEN
                FOR round IN 1..100 LOOP
                    behind := div(beyond - zoneproof.last_drawn(source, step), step);
                    EXIT WHEN behind <= 1000;
                    PERFORM zoneproof.skip_values(source, step, beyond);
                END LOOP;
            END IF;
            -- One at a time, so that sessions which do this at once share the gap, and don't each skip it.
            WHILE behind BETWEEN 1 AND 1000 LOOP
                behind := div(beyond::numeric - nextval(source), step);
            END LOOP;
        END IF;
        RAISE SQLSTATE 'ZP0SL';
    EXCEPTION WHEN SQLSTATE 'ZP0SL' OR serialization_failure OR sequence_generator_limit_exceeded OR read_only_sql_transaction THEN
        NULL; -- the client's own draw will meet either of the last two
    END;
END $$;

-- The node's own catch_up, which returns false if it must be called again. It ends a reset that was rolled back while pending.
-- And it takes over a later one that is pending no more: this shard missed it, since it failed, or since the shard was not yet migrated.
CREATE OR REPLACE FUNCTION zoneproof.settle_level(secret bytea, name text, level_since bigint, level_reset bigint, level bigint, pending boolean)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' AS $$
DECLARE
    source regclass := to_regclass(name);
BEGIN
    PERFORM pg_sequence_last_value(source); -- which locks it before its twin, as DDL does
    PERFORM zoneproof.catch_up(secret, name, level_since, level_reset, level, pending) WHERE NOT pending OR zoneproof.last_reset(source) >= level_reset;
    IF NOT pg_try_advisory_xact_lock_shared(0x7A700007, source::oid::integer) THEN
        RETURN false;
    END IF;
    UPDATE zoneproof.interleaved SET resets = zoneproof.last_reset(source) WHERE relid = source AND resets <> zoneproof.last_reset(source);
    UPDATE zoneproof.interleaved SET since = level_since, resets = level_reset
    WHERE relid = source AND NOT pending AND (since, resets) < (level_since, level_reset);
    PERFORM setval(to_regclass(zoneproof.twin_name(source)), level_reset) WHERE FOUND;
    RETURN true;
END $$;
REVOKE EXECUTE ON FUNCTION zoneproof.settle_level FROM PUBLIC;
