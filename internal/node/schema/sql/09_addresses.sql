-- A row's address is its ctid made unique in the cluster. Routers pick the rows of a
-- batch by it. These are inlined, so that is_at becomes a scan by ctid.

CREATE OR REPLACE FUNCTION zoneproof.address(relid oid, place tid) RETURNS text
STABLE PARALLEL SAFE RETURN concat(zoneproof.this_shard(), ' ', relid, ' ', place);

CREATE OR REPLACE FUNCTION zoneproof.places(addresses text[]) RETURNS tid[]
STABLE PARALLEL SAFE RETURN ARRAY(
    SELECT split_part(address, ' ', 3)::tid FROM unnest(addresses) AS address WHERE split_part(address, ' ', 1) = zoneproof.this_shard()::text);

CREATE OR REPLACE FUNCTION zoneproof.is_at(relid oid, place tid, addresses text[]) RETURNS boolean
STABLE PARALLEL SAFE RETURN place = ANY (zoneproof.places(addresses)) AND zoneproof.address(relid, place) = ANY (addresses);
