-- The users' objects, as the guards and the catalog see them. Whatever initdb
-- made has an OID below 16384.

CREATE OR REPLACE VIEW zoneproof.relations AS
SELECT c.oid AS relid, n.nspname, c.relname, format('%I.%I', n.nspname, c.relname) AS name,
    c.relkind, c.relowner, c.relpersistence, c.relreplident, c.relnatts, r.rolsuper AS trusted
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_authid r ON r.oid = c.relowner
WHERE c.oid >= 16384 AND n.nspname <> 'zoneproof' AND c.relkind IN ('r', 'p', 'v', 'm', 'S');

CREATE OR REPLACE VIEW zoneproof.functions AS
SELECT p.oid, n.nspname, p.proname, p.prokind IN ('a', 'w') AS aggregate,
    p.provolatile = 'i' AS immutable, l.lanname IN ('c', 'internal') AS compiled
FROM pg_proc p
JOIN pg_namespace n ON n.oid = p.pronamespace
JOIN pg_language l ON l.oid = p.prolang
WHERE p.oid >= 16384 AND n.nspname <> 'zoneproof';

-- A table's constraint in words, which include NOT VALID, NOT ENFORCED and NO INHERIT.
CREATE OR REPLACE FUNCTION zoneproof.definition(relid oid, name name) RETURNS text
STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
RETURN (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = relid AND conname = name);

CREATE OR REPLACE FUNCTION zoneproof.guard_for(key name) RETURNS text
STABLE SET quote_all_identifiers = off
RETURN coalesce('CHECK (zoneproof.holds(' || quote_ident(key) || '))', 'CHECK (zoneproof.on_shard_zero())');

-- All kinds of guard have one name, so PostgreSQL itself refuses to join
-- tables that are placed differently, as partitions or by inheritance.
CREATE OR REPLACE VIEW zoneproof.tables AS
SELECT r.*, p.key, p.columns, p.columns IS NOT NULL AS settled,
    a.attname AS key_name, a.atttypid AS key_type, a.attnotnull AS key_not_null,
    zoneproof.definition(r.relid, 'zoneproof_guard') AS guard,
    CASE WHEN p.copied THEN 'CHECK (zoneproof.on_every_shard())' ELSE zoneproof.guard_for(a.attname) END AS wanted_guard, p.copied
FROM zoneproof.relations r
JOIN zoneproof.placements p USING (relid)
LEFT JOIN pg_attribute a ON a.attrelid = p.relid AND a.attnum = p.key;

-- A foreign key is local if a row and the row it refers to always share a shard.
CREATE OR REPLACE VIEW zoneproof.foreign_keys AS
SELECT c.conname, c.conrelid AS relid,
    child.key IS NULL AND parent.key IS NOT NULL AND NOT child.copied AS awaits_key,
    parent.copied IS true OR (child.key IS NULL AND parent.key IS NULL AND NOT child.copied) OR EXISTS (
        SELECT FROM unnest(c.conkey, c.confkey) AS pair (own, other)
        WHERE pair.own = child.key AND pair.other = parent.key) AS local
FROM pg_constraint c
JOIN zoneproof.placements child ON child.relid = c.conrelid
LEFT JOIN zoneproof.placements parent ON parent.relid = c.confrelid
WHERE c.contype = 'f' AND c.conparentid = 0;

-- The tables that this transaction has used.
CREATE OR REPLACE VIEW zoneproof.locked AS
SELECT p.relid, p.relid::regclass AS name, p.key IS NOT NULL AS sharded, l.mode, p.copied
FROM pg_locks l
JOIN zoneproof.placements p ON p.relid = l.relation
WHERE l.locktype = 'relation' AND l.pid = zoneproof.backend_pid();

-- The tables that this transaction may have changed, since nothing changes a table's own
-- columns or constraints without locking it. What held of any other table still holds.
CREATE OR REPLACE VIEW zoneproof.changed_tables AS
SELECT * FROM zoneproof.tables
WHERE relid = ANY (ARRAY(SELECT relid FROM zoneproof.locked UNION SELECT relid FROM zoneproof.placements WHERE columns IS NULL));
