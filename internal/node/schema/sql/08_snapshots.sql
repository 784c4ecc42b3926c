-- A request is routed by the newest catalog, but its transaction's snapshot may be older. To
-- a snapshot in which a table is not yet sharded or copied, its rows are on shard 0 alone.

-- It compares with the snapshot's xmin, since a replica's snapshots list no open transactions.
-- Were it inlined, each check would have to prepare all its calls.
CREATE OR REPLACE FUNCTION zoneproof.ddl_may_be_unseen() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN pg_catalog.jsonb_object_field_text(zoneproof.recent_ddl(), 'author')::pg_catalog.xid8
        OPERATOR(pg_catalog.>=) pg_catalog.pg_snapshot_xmin(zoneproof.own_pg_current_snapshot());
END $$;

CREATE OR REPLACE FUNCTION zoneproof.snapshot_may_precede_ddl() RETURNS boolean
RETURN zoneproof.this_shard() <> 0 AND current_setting('transaction_isolation') <> 'read committed' AND zoneproof.ddl_may_be_unseen();

-- A handler drops locks, but not this backend's counters. The snapshot may hide an index that the record of DDL no longer has.
CREATE OR REPLACE FUNCTION zoneproof.may_have_scanned(relid oid) RETURNS boolean
RETURN zoneproof.recent_ddl() -> 'indexes' -> relid::text IS NULL OR EXISTS (SELECT FROM zoneproof.reads_of(relid) WHERE reads > 0);

-- Placing a table replaces its guard. The query sees the old one, and pg_describe_object, which ignores the snapshot, does not.
CREATE OR REPLACE FUNCTION zoneproof.require_placed_before() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET restrict_nonsystem_relation_kind = '' AS $$
DECLARE
    placed regclass;
BEGIN
    SELECT relid INTO placed FROM zoneproof.placements JOIN pg_constraint c ON conrelid = relid AND conname = 'zoneproof_guard'
    WHERE CASE WHEN key IS NOT NULL OR copied OR pg_describe_object(c.tableoid, c.oid, 0) IS NOT NULL THEN false
        ELSE pg_describe_object('pg_class'::regclass, relid, 0) IS NOT NULL
            AND (zoneproof.may_have_scanned(relid) OR relid IN (SELECT relation FROM zoneproof.own_locks)) END;
    IF FOUND THEN
        RAISE serialization_failure USING MESSAGE = format('%s was placed on this shard after the transaction took its snapshot', placed),
            HINT = 'Run the transaction again.';
    END IF;
    RETURN true;
END $$;
