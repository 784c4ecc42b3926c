-- A row's address is its ctid made unique in the cluster. Routers pick the rows of a
-- batch by it. These are inlined, so that is_at becomes a scan by ctid.

CREATE OR REPLACE FUNCTION zoneproof.address(relid oid, place tid) RETURNS text
STABLE PARALLEL SAFE RETURN concat(zoneproof.this_shard(), ' ', relid, ' ', place);

CREATE OR REPLACE FUNCTION zoneproof.places(addresses text[]) RETURNS tid[]
STABLE PARALLEL SAFE RETURN ARRAY(
    SELECT split_part(address, ' ', 3)::tid FROM unnest(addresses) AS address WHERE split_part(address, ' ', 1) = zoneproof.this_shard()::text);

CREATE OR REPLACE FUNCTION zoneproof.is_at(relid oid, place tid, addresses text[]) RETURNS boolean
STABLE PARALLEL SAFE RETURN place = ANY (zoneproof.places(addresses)) AND zoneproof.address(relid, place) = ANY (addresses);

-- For a row that has changed since it was picked with no lock, and so may no longer belong to the batch.
-- It also serves an INSERT whose key has changed since it was looked up.
CREATE OR REPLACE FUNCTION zoneproof.retry_batch() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RAISE serialization_failure USING MESSAGE = 'a row that the statement had read was changed meanwhile', HINT = 'Retry the transaction.';
END $$;
