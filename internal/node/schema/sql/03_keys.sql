-- Where a key belongs, and the functions behind the guard constraints.

-- A range starts at 8 bytes, which compare with these 32 as with their first 8.
CREATE OR REPLACE FUNCTION zoneproof.hash(key bigint) RETURNS bytea
IMMUTABLE PARALLEL SAFE RETURN sha256(int8send(key));
CREATE OR REPLACE FUNCTION zoneproof.hash(key uuid) RETURNS bytea
IMMUTABLE PARALLEL SAFE RETURN sha256(uuid_send(key));
-- Only as stable as convert_to, or it would not be inlined.
CREATE OR REPLACE FUNCTION zoneproof.hash(key text) RETURNS bytea
STABLE PARALLEL SAFE RETURN sha256(convert_to(key, 'UTF8'));

-- This and zoneproof.owns go by the founding ranges, as advisory locks do. No step changes those.
CREATE OR REPLACE FUNCTION zoneproof.shard_of_hash(hash bytea) RETURNS integer
IMMUTABLE PARALLEL SAFE RETURN width_bucket(hash, zoneproof.range_starts()) - 1;

CREATE OR REPLACE FUNCTION zoneproof.owner_of_hash(hash bytea) RETURNS integer
STABLE PARALLEL SAFE RETURN (zoneproof.map_shards())[width_bucket(hash, zoneproof.map_starts())];

CREATE OR REPLACE FUNCTION zoneproof.shard_of(key bigint) RETURNS integer
STABLE PARALLEL SAFE RETURN zoneproof.owner_of_hash(zoneproof.hash(key));
CREATE OR REPLACE FUNCTION zoneproof.shard_of(key uuid) RETURNS integer
STABLE PARALLEL SAFE RETURN zoneproof.owner_of_hash(zoneproof.hash(key));
CREATE OR REPLACE FUNCTION zoneproof.shard_of(key text) RETURNS integer
STABLE PARALLEL SAFE RETURN zoneproof.owner_of_hash(zoneproof.hash(key));

-- The catalog's name for a type of key, or null if no key can have that type.
CREATE OR REPLACE FUNCTION zoneproof.key_type(type regtype) RETURNS text
IMMUTABLE RETURN CASE
    WHEN type = ANY ('{smallint,integer,bigint}'::regtype[]) THEN 'integer'
    WHEN type = ANY ('{text,varchar}'::regtype[]) THEN 'text'
    WHEN type = 'uuid'::regtype THEN 'uuid'
END;

CREATE OR REPLACE FUNCTION zoneproof.owns(hash bytea) RETURNS boolean
IMMUTABLE PARALLEL SAFE RETURN width_bucket(hash, zoneproof.own_range()) = 1;

CREATE OR REPLACE FUNCTION zoneproof.is_own_hash(hash bytea) RETURNS boolean
STABLE PARALLEL SAFE RETURN width_bucket(hash, zoneproof.own_bounds()) % 2 = 1;

-- The planner works this out, so a lone shard's guard hashes nothing. Only the bound after the last hash has over 8 bytes.
CREATE OR REPLACE FUNCTION zoneproof.owns_every_hash() RETURNS boolean
STABLE PARALLEL SAFE RETURN (zoneproof.own_bounds())[1] = int8send(0) AND length((zoneproof.own_bounds())[2]) > 8;

-- The guard of a sharded table. PostgreSQL parses and plans a constraint anew
-- for each statement, but keeps the plans of a PL/pgSQL function. It raises its
-- own error, which no handler of check_violation can swallow.
--
-- A transaction that is older than a step may not have taken in the new constant. It does so with any
-- lock that it lacks, and pg_relation_is_updatable is the cheapest function that takes one and frees it again.
CREATE OR REPLACE FUNCTION zoneproof.holds(key anyelement) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF pg_catalog.pg_relation_is_updatable('zoneproof.steps'::pg_catalog.regclass, key IS NULL) IS NULL THEN
        NULL;
    ELSIF (CASE WHEN zoneproof.owns_every_hash() THEN key IS NOT NULL ELSE zoneproof.is_own_hash(zoneproof.hash(key)) END) THEN
        RETURN true;
    END IF;
    RETURN zoneproof.refuse(
        pg_catalog.format('key %L belongs to shard %s, but the statement ran on shard %s',
            key, zoneproof.shard_of(key), zoneproof.this_shard()),
        'Write each row in a statement that names its key. To change a key, delete the row and insert it again.');
END $$;

-- The guard of any other table. Both functions below are volatile so that the
-- planner never calls them.
CREATE OR REPLACE FUNCTION zoneproof.on_shard_zero() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.int4eq(zoneproof.this_shard(), 0) THEN
        RETURN true;
    END IF;
    RETURN zoneproof.refuse(
        pg_catalog.format('a table that is not sharded cannot hold rows on shard %s', zoneproof.this_shard()),
        'Write it in a statement of its own, or shard it with zoneproof.shard_table.');
END $$;

-- The guard of a reference table, whose rows belong on any shard.
CREATE OR REPLACE FUNCTION zoneproof.on_every_shard() RETURNS boolean RETURN true;

-- Keeps a table empty between CREATE TABLE ... REFERENCES and shard_table.
CREATE OR REPLACE FUNCTION zoneproof.awaits_key() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN zoneproof.refuse(
        'a table that refers to a sharded table cannot hold rows until it is sharded too',
        'Call zoneproof.shard_table on it with the column that refers to the key, or drop the foreign key.');
END $$;

-- A router treats this as a sharded table with one row on each shard.
CREATE OR REPLACE FUNCTION zoneproof.shards() RETURNS SETOF integer
LANGUAGE sql IMMUTABLE PARALLEL SAFE ROWS 1 BEGIN ATOMIC SELECT zoneproof.this_shard(); END;
