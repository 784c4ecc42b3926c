-- Only one shard at a time grants an advisory lock (rule 28): the one that has its key's hash, or else shard 0, while that has recalled the key's lot.
--
-- A backend first gets PostgreSQL's lock, and then checks that its shard may grant it. A shard first stops granting, and then lists the locks
-- that are held. So that list has every one that passed its check. A snapshot could hide the stop, so a row of lock_grants counts only
-- while its deal is that of the sequence last_deal.

-- A key of two integers is kept as one, whose hash is that of the second.
CREATE OR REPLACE FUNCTION zoneproof.lock_hash(key bigint, pair boolean) RETURNS bytea
IMMUTABLE RETURN zoneproof.hash(CASE WHEN pair THEN key << 32 >> 32 ELSE key END);

CREATE OR REPLACE FUNCTION zoneproof.has_lot(lots bit, hash bytea) RETURNS boolean
IMMUTABLE RETURN get_bit(lots, 63 - get_byte(hash, 7) % 64) = 1;

CREATE OR REPLACE FUNCTION zoneproof.lock_name(key bigint, pair boolean, shared boolean) RETURNS text
IMMUTABLE RETURN key::text || CASE WHEN pair THEN ' pair' ELSE '' END || CASE WHEN shared THEN ' shared' ELSE '' END;

-- Our own code's locks concern one shard alone. The rest of these are shard 0's for good.
CREATE OR REPLACE FUNCTION zoneproof.is_undealt(key bigint, pair boolean) RETURNS boolean
IMMUTABLE RETURN pair AND key >> 40 = 0x7A7000 OR zoneproof.this_shard() = 0 AND zoneproof.owns(zoneproof.lock_hash(key, pair));

CREATE OR REPLACE VIEW zoneproof.dealt_locks (pid, hash, name) AS
SELECT pid, zoneproof.lock_hash(key, pair), zoneproof.lock_name(key, pair, mode = 'ShareLock')
FROM pg_locks, LATERAL (SELECT classid::bigint << 32 | objid::bigint, objsubid = 2) AS named (key, pair)
WHERE locktype = 'advisory' AND granted AND NOT zoneproof.is_undealt(key, pair);

-- Those of the caller's backend, each with whether this is shard 0.
-- A router gives all of a transaction's in the setting zoneproof.own_locks, so that it doesn't wait for itself.
CREATE OR REPLACE FUNCTION zoneproof.own_locks() RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN (SELECT string_agg(name || ' ' || (zoneproof.this_shard() = 0), ',') FROM zoneproof.dealt_locks WHERE pid = zoneproof.backend_pid());

DO $$
DECLARE
    f record;
BEGIN
    FOR f IN SELECT oid, proname, pronargs, prorettype::regtype FROM pg_proc WHERE oid < 16384 AND proname ~ '^pg_(try_)?advisory_(xact_)?lock' LOOP
        EXECUTE format('CREATE OR REPLACE FUNCTION zoneproof.own_%s(%s) RETURNS %s LANGUAGE internal STRICT AS %L', f.proname,
            pg_get_function_identity_arguments(f.oid), f.prorettype, f.proname || CASE f.pronargs WHEN 1 THEN '_int8' ELSE '_int4' END);
        EXECUTE format('REVOKE EXECUTE ON FUNCTION zoneproof.own_%s(%s) FROM PUBLIC', f.proname, pg_get_function_identity_arguments(f.oid));
    END LOOP;
END $$;

-- The watch of dynamic SQL would take a call of the original for the client's.
CREATE OR REPLACE FUNCTION zoneproof.own_pg_sequence_last_value(regclass) RETURNS bigint RETURN pg_sequence_last_value($1);
REVOKE EXECUTE ON FUNCTION zoneproof.own_pg_sequence_last_value FROM PUBLIC;

-- Takes a lock as a built-in would, and says whether it got it. It gives null, and takes nothing, if this shard can't grant that lock now.
CREATE OR REPLACE FUNCTION zoneproof.take_lock(key bigint, pair boolean, shared boolean, waits boolean, lasting boolean) RETURNS boolean
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    high integer := key >> 32;
    low integer := key << 32 >> 32;
    hash bytea := zoneproof.lock_hash(key, pair);
    taken boolean;
    held text[];
BEGIN
    taken := CASE
        WHEN waits AND pair AND shared THEN zoneproof.own_pg_advisory_xact_lock_shared(high, low) IS NOT NULL
        WHEN waits AND pair THEN zoneproof.own_pg_advisory_xact_lock(high, low) IS NOT NULL
        WHEN waits AND shared THEN zoneproof.own_pg_advisory_xact_lock_shared(key) IS NOT NULL
        WHEN waits THEN zoneproof.own_pg_advisory_xact_lock(key) IS NOT NULL
        WHEN pair AND shared THEN zoneproof.own_pg_try_advisory_xact_lock_shared(high, low)
        WHEN pair THEN zoneproof.own_pg_try_advisory_xact_lock(high, low)
        WHEN shared THEN zoneproof.own_pg_try_advisory_xact_lock_shared(key)
        ELSE zoneproof.own_pg_try_advisory_xact_lock(key) END;
    IF taken AND NOT zoneproof.is_undealt(key, pair) THEN
        SELECT holdovers INTO held FROM zoneproof.lock_grants
        WHERE peer = CASE WHEN zoneproof.this_shard() = 0 THEN zoneproof.shard_of_hash(hash) WHEN zoneproof.owns(hash) THEN 0 END
            AND zoneproof.has_lot(lots, hash) AND deal = zoneproof.own_pg_sequence_last_value('zoneproof.last_deal');
        IF held IS NULL OR held <> '{}' AND zoneproof.is_held_over(held, key, pair, shared) THEN
            RAISE SQLSTATE 'ZP0LK';
        END IF;
    END IF;
    IF taken AND lasting THEN -- A session's lock can't be rolled back, so it comes last, and the transaction's then goes.
        PERFORM CASE
            WHEN pair AND shared THEN zoneproof.own_pg_advisory_lock_shared(high, low)
            WHEN pair THEN zoneproof.own_pg_advisory_lock(high, low)
            WHEN shared THEN zoneproof.own_pg_advisory_lock_shared(key)
            ELSE zoneproof.own_pg_advisory_lock(key) END;
        RAISE SQLSTATE 'ZP0LS';
    END IF;
    RETURN taken;
EXCEPTION
    WHEN SQLSTATE 'ZP0LK' THEN RETURN NULL;
    WHEN SQLSTATE 'ZP0LS' THEN RETURN true;
END $$;

-- Whether another transaction's holdover conflicts with a lock.
CREATE OR REPLACE FUNCTION zoneproof.is_held_over(holdovers text[], key bigint, pair boolean, shared boolean) RETURNS boolean
STABLE RETURN EXISTS (
    SELECT FROM unnest(ARRAY[false, NOT shared]) AS theirs, zoneproof.lock_name(key, pair, theirs) AS name
    WHERE cardinality(array_positions(holdovers, name))
        > cardinality(array_positions(string_to_array(coalesce(current_setting('zoneproof.own_locks', true), ''), ','), name || ' ' || (zoneproof.this_shard() <> 0))));

-- What the built-ins do on shard 0, the only one where a client may call them.
-- Their router has recalled the lock. No search for deadlocks sees this wait, so it is bounded.
CREATE OR REPLACE FUNCTION zoneproof.await_lock(key bigint, pair boolean, shared boolean, waits boolean, lasting boolean) RETURNS boolean
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    taken boolean;
BEGIN
    FOR waited IN 0..9000 BY 10 LOOP
        taken := zoneproof.take_lock(key, pair, shared, waits, lasting);
        IF taken IS NOT NULL THEN
            RETURN taken;
        ELSIF NOT waits AND EXISTS (SELECT FROM zoneproof.lock_grants WHERE zoneproof.is_held_over(holdovers, key, pair, shared)) THEN
            RETURN false;
        ELSIF waits AND waited * interval '1 ms' >= nullif(current_setting('lock_timeout'), '0')::interval THEN
            RAISE lock_not_available USING MESSAGE = 'canceling statement due to lock timeout';
        END IF;
        EXIT WHEN current_setting('transaction_isolation') IN ('repeatable read', 'serializable'); -- which would see no change
        PERFORM pg_sleep(0.01);
    END LOOP;
    RAISE serialization_failure USING MESSAGE = 'the advisory lock could not be brought to shard 0 in time',
        HINT = 'Retry the transaction.';
END $$;

CREATE OR REPLACE FUNCTION zoneproof.as_void(boolean) RETURNS void LANGUAGE plpgsql STRICT AS 'BEGIN END';

SELECT zoneproof.wrap(oid, format(CASE WHEN proname ~ 'try' THEN '%s' ELSE 'zoneproof.as_void(%s)' END, format('zoneproof.await_lock(%s, %L, %L, %L)',
    CASE pronargs WHEN 1 THEN '$1, false' ELSE '$1::bigint << 32 | ($2 & 4294967295), true' END, proname ~ 'shared', proname !~ 'try', proname !~ 'xact')))
FROM pg_proc WHERE oid < 16384 AND proname ~ '^pg_(try_)?advisory_(xact_)?lock' AND zoneproof.this_shard() = 0
    AND cardinality(zoneproof.range_starts()) > 1; -- a lone founder grants every lock for good

-- Shard 0's step: it grants what the shards that it has heard from have given up, and makes a new deal if the recalled lots have changed.
CREATE OR REPLACE FUNCTION zoneproof.make_deal(number bigint, peers integer[], theirs text[], recall bit, spread boolean) RETURNS bit
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    before bit(64) := zoneproof.recalled_lots();
    recalled bit(64);
    last bigint := pg_sequence_last_value('zoneproof.last_deal');
BEGIN
    UPDATE zoneproof.lock_grants SET heard = deal, lots = before,
        holdovers = ARRAY(SELECT name FROM unnest(theirs) AS name
            WHERE zoneproof.shard_of_hash(zoneproof.lock_hash(split_part(name, ' ', 1)::bigint, name ~ 'pair')) = peer)
    WHERE peer = ANY (peers) AND deal = number AND deal = last;
    INSERT INTO zoneproof.lock_recalls SELECT lot, now() FROM generate_series(0, 63) AS lot WHERE get_bit(recall, lot) = 1
    ON CONFLICT (lot) DO UPDATE SET asked = now();
    -- A router counts on a recall for a while, and so does a transaction that it begins meanwhile.
    DELETE FROM zoneproof.lock_recalls WHERE spread AND asked + interval '30 s' < (SELECT least(now(), min(xact_start)) FROM pg_stat_activity
        WHERE usename <> current_user AND (state = 'active' OR backend_xid IS NOT NULL OR backend_xmin IS NOT NULL));
    recalled := zoneproof.recalled_lots();
    IF recalled <> before OR number > last OR EXISTS (SELECT FROM zoneproof.lock_grants WHERE deal <> last) THEN
        -- The time keeps it from using a number again that a vouch has lost.
        SELECT setval('zoneproof.last_deal', greatest(max(deal), last, number, (extract(epoch FROM now()) * 1000)::bigint) + 1) INTO last FROM zoneproof.lock_grants;
        UPDATE zoneproof.lock_grants SET deal = last, lots = lots & recalled;
    END IF;
    RETURN recalled;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.recalled_lots() RETURNS bit
RETURN (SELECT coalesce(bit_or(set_bit(0::bit(64), lot, 1)), 0::bit(64)) FROM zoneproof.lock_recalls);

-- Answers the call DealLocks, with the JSON form of a wire.Deal.
CREATE OR REPLACE FUNCTION zoneproof.deal_locks(number bigint, recalled bit, peers integer[], theirs text[], recall bit, spread boolean) RETURNS json
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    LOCK zoneproof.lock_recalls IN EXCLUSIVE MODE;
    IF zoneproof.this_shard() = 0 THEN
        recalled := zoneproof.make_deal(number, peers, theirs, recall, spread);
    ELSE
        UPDATE zoneproof.lock_grants SET deal = number, heard = number, lots = ~recalled, holdovers = theirs WHERE deal <= number;
        PERFORM setval('zoneproof.last_deal', number) WHERE FOUND;
        SELECT ~lots INTO recalled FROM zoneproof.lock_grants;
    END IF;
    RETURN (SELECT json_build_object('number', max(deal), 'recalled', (recalled::bigint + 18446744073709551616) % 18446744073709551616,
        'holdovers', ARRAY(SELECT name FROM zoneproof.dealt_locks WHERE zoneproof.has_lot(recalled, hash) <> (zoneproof.this_shard() = 0)),
        'shards', array_agg(peer) FILTER (WHERE peer <> 0 AND (heard <> deal OR holdovers <> '{}'))) FROM zoneproof.lock_grants);
END $$;

-- Follows a loss of WAL, which may have had a later deal. The shard grants nothing until it has heard from the other again.
CREATE OR REPLACE FUNCTION zoneproof.doubt_deal() RETURNS void
LANGUAGE sql BEGIN ATOMIC
    UPDATE zoneproof.lock_grants SET lots = 0::bit(64);
    SELECT setval('zoneproof.last_deal', 0);
END;

REVOKE EXECUTE ON FUNCTION zoneproof.make_deal, zoneproof.deal_locks, zoneproof.doubt_deal FROM PUBLIC;
