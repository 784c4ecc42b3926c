-- FOR UPDATE of a reference table. A foreign key's check locks its own shard's copy, so
-- the other shards lock the rows that the statement has locked on shard 0 (rule 22).

-- PostgreSQL's own reader of row locks. It runs none of the users' code, as a query of their table might.
CREATE OR REPLACE FUNCTION zoneproof.row_locks(relname text, OUT locked_row tid, OUT locker xid, OUT multi boolean,
    OUT xids xid[], OUT modes text[], OUT pids integer[]) RETURNS SETOF record
LANGUAGE c STRICT AS '$libdir/pgrowlocks', 'pgrowlocks';

REVOKE EXECUTE ON FUNCTION zoneproof.row_locks FROM PUBLIC;

-- Whether a table is a reference table that a sharded table refers to.
CREATE OR REPLACE FUNCTION zoneproof.is_referred(target regclass) RETURNS boolean
STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
RETURN EXISTS (
    SELECT FROM pg_constraint JOIN zoneproof.placements child ON child.relid = conrelid
    JOIN zoneproof.placements parent ON parent.relid = confrelid
    WHERE confrelid = target AND parent.copied AND child.key IS NOT NULL);

-- The rows of such tables that this transaction may hold FOR UPDATE. No pid is known for a subtransaction.
-- Its own are younger than itself, and one that is still open holds a lock on its id.
CREATE OR REPLACE FUNCTION zoneproof.rows_for_update() RETURNS TABLE (target text, addresses tid[])
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' BEGIN ATOMIC
    WITH used AS MATERIALIZED (
        SELECT DISTINCT name::text FROM zoneproof.locked WHERE copied AND mode IN ('RowShareLock', 'RowExclusiveLock')
            AND zoneproof.is_referred(relid))
    SELECT name, array_agg(DISTINCT locked_row) FROM used, zoneproof.row_locks(name), unnest(modes, pids, xids) AS holder (mode, pid, id)
    WHERE mode = 'For Update' AND (pid = zoneproof.backend_pid() OR pid = 0 AND age(id) < age(pg_current_xact_id_if_assigned()::xid)
        AND id NOT IN (SELECT transactionid FROM pg_locks l
            WHERE locktype = 'transactionid' AND l.mode = 'ExclusiveLock' AND l.pid IS DISTINCT FROM zoneproof.backend_pid()))
    GROUP BY name;
END;

-- No lock shows which role took it, and each list has those of earlier statements too. So any definer counts that could have.
CREATE OR REPLACE FUNCTION zoneproof.is_locked_as_owner(relation oid) RETURNS boolean STABLE
RETURN CASE WHEN zoneproof.has_strangers_code(relation) THEN zoneproof.may_reach_strangers(relation) OR EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 AND prosecdef AND pronamespace <> 'zoneproof'::regnamespace
            AND pg_get_userbyid(proowner) <> current_user)
    ELSE false END;

-- Follows a statement in which a definer may have locked rows. A client that may not read them all would have to list them as itself.
CREATE OR REPLACE FUNCTION zoneproof.may_list_definers_locks() RETURNS boolean STABLE
RETURN NOT EXISTS (
    SELECT FROM zoneproof.rows_for_update()
    WHERE CASE WHEN zoneproof.has_strangers_code(target::regclass) AND NOT zoneproof.client_reads_all(target::regclass)
        THEN zoneproof.refuse(format('the role cannot lock these rows of %s on the other shards', target),
            'Under SECURITY DEFINER, it must be able to read every row. Or use FOR NO KEY UPDATE.') END);

-- Gives those of one table that it does hold, each as the edit that inserts it. The functions from here on
-- query the table, so they have no privilege (rule 18), and its policies see the client's search_path.
CREATE OR REPLACE FUNCTION zoneproof.held_rows(target pg_catalog.text, addresses pg_catalog.tid[]) RETURNS SETOF pg_catalog.text
LANGUAGE plpgsql AS $$
BEGIN
    IF zoneproof.is_locked_as_owner(target::pg_catalog.regclass) AND zoneproof.client_reads_all(target::pg_catalog.regclass) THEN
        RETURN QUERY SELECT * FROM zoneproof.continue_as_owner('held_rows', ARRAY[target, addresses::pg_catalog.text]);
    ELSIF zoneproof.is_left_to_owner(target::pg_catalog.regclass) AND zoneproof.has_crossed_owners() THEN -- the client may never have named it
        PERFORM zoneproof.refuse(pg_catalog.format('the role cannot lock these rows of %s on the other shards', target),
            'After DDL, or a write at either end of a foreign key between two owners, it must be able to read every row. Or use FOR NO KEY UPDATE.');
    ELSE
        RETURN QUERY EXECUTE pg_catalog.format('SELECT pg_catalog.json_build_array($2, NULL, zoneproof.spell(t.*), $3)::pg_catalog.text
            FROM %s AS t WHERE t.ctid OPERATOR(pg_catalog.=) ANY ($1) FOR UPDATE SKIP LOCKED', target)
        USING addresses, target, current_user OPERATOR(pg_catalog.<>) zoneproof.client_role(); -- what the client has listed itself, it can repeat
    END IF;
END $$;

-- Returns those of all tables, or null.
CREATE OR REPLACE FUNCTION zoneproof.list_locks() RETURNS pg_catalog.text
LANGUAGE plpgsql AS $$
DECLARE
    target pg_catalog.text;
    addresses pg_catalog.tid[];
    held pg_catalog.json[];
    more pg_catalog.json[];
    hidden boolean;
BEGIN
    FOR target, addresses IN SELECT * FROM zoneproof.rows_for_update() LOOP
        BEGIN
            more := ARRAY(SELECT edit::pg_catalog.json FROM zoneproof.held_rows(target, addresses) AS edit);
            hidden := pg_catalog.row_security_active(target) AND pg_catalog.cardinality(more) OPERATOR(pg_catalog.<) pg_catalog.cardinality(addresses);
        EXCEPTION WHEN insufficient_privilege THEN
            hidden := true;
        END;
        IF hidden THEN
            PERFORM zoneproof.refuse(pg_catalog.format('the role cannot lock these rows of %s on the other shards', target),
                'It must be able to read the whole rows and to lock them itself. Or use FOR NO KEY UPDATE.');
        END IF;
        held := pg_catalog.array_cat(held, more);
    END LOOP;
    RETURN pg_catalog.array_to_json(held);
END $$;

-- Locks the rows that some edits have left.
CREATE OR REPLACE FUNCTION zoneproof.repeat_locks(edits pg_catalog.json, at_once boolean) RETURNS void
LANGUAGE plpgsql SET array_nulls = on AS $$
DECLARE
    target pg_catalog.regclass;
    spellings pg_catalog.text[];
    spelling pg_catalog.text;
    locks pg_catalog.text;
    own boolean;
BEGIN
    FOR target, spellings, own IN
        SELECT e OPERATOR(pg_catalog.->>) 0, pg_catalog.array_agg(e OPERATOR(pg_catalog.->>) 2), pg_catalog.bool_and((e OPERATOR(pg_catalog.->>) 3)::boolean IS false)
        FROM pg_catalog.json_array_elements(edits) AS e WHERE e OPERATOR(pg_catalog.->>) 2 IS NOT NULL GROUP BY 1
    LOOP
        CONTINUE WHEN NOT zoneproof.is_referred(target);
        IF NOT own AND zoneproof.is_locked_as_owner(target) THEN
            PERFORM zoneproof.continue_as_owner('repeat_locks', ARRAY[identity, NULL, whole, at_once::pg_catalog.text])
            FROM pg_catalog.pg_identify_object('pg_catalog.pg_class'::pg_catalog.regclass, target, 0), pg_catalog.unnest(spellings) AS whole;
            CONTINUE;
        END IF;
        locks := pg_catalog.format('SELECT FROM %s AS t, %s WHERE %s FOR UPDATE OF t %s',
            target, zoneproof.spelled_row(target, 1, 'was'), zoneproof.same_row(target), CASE WHEN at_once THEN 'NOWAIT' END);
        FOREACH spelling IN ARRAY spellings LOOP
            EXECUTE locks USING spelling;
        END LOOP;
    END LOOP;
END $$;
