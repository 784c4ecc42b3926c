-- What a shard is founded with. Only superusers can read or write these
-- tables.

GRANT USAGE ON SCHEMA zoneproof TO PUBLIC;

-- Members may run status, switchover and vouch.
CREATE ROLE zoneproof_operator NOLOGIN;
-- Members may read the change stream, and so every row of every table.
CREATE ROLE zoneproof_consumer NOLOGIN;

-- One row, which never changes.
CREATE TABLE zoneproof.installation (
    format integer NOT NULL,
    secret text NOT NULL
);
INSERT INTO zoneproof.installation
VALUES (current_setting('founding.format')::integer, gen_random_uuid());

-- One row. Its lock serialises the transactions that do DDL.
CREATE TABLE zoneproof.ddl (
    version bigint NOT NULL,
    -- The transaction that made this version.
    author xid8,
    -- True between begin_ddl and end_ddl, so never in a committed row.
    permitted boolean NOT NULL DEFAULT false,
    -- The one statement that may now run from inside a function.
    repair text,
    -- zoneproof.fingerprint as of the last coordinated statement.
    fingerprint bytea
);
INSERT INTO zoneproof.ddl (version) VALUES (1);

-- Every table of the users, partitions included.
CREATE TABLE zoneproof.placements (
    relid oid PRIMARY KEY,
    -- The key's column, or null for a table that lives on shard 0.
    key smallint,
    -- How many columns it had after the last statement. Null while the table is
    -- being placed: what it lacks is then added, instead of being refused.
    columns smallint
);

-- The tables whose values the current statement has computed anew, and whether the
-- size of their rows has been checked since.
CREATE TABLE zoneproof.rewritten (
    relid oid PRIMARY KEY,
    measured boolean NOT NULL DEFAULT false
);

-- The sequences whose values are dealt out among the shards.
CREATE TABLE zoneproof.interleaved (
    relid oid PRIMARY KEY,
    start bigint NOT NULL,
    increment bigint NOT NULL
);

-- The outcomes of transactions across shards (rule 16).
CREATE TABLE zoneproof.decisions (
    gid text PRIMARY KEY,
    commit boolean NOT NULL,
    decided timestamptz NOT NULL DEFAULT now()
);

-- Users' queries and expressions as text, by the relation or function that has
-- them. Deparsing locks tables, so DDL does it and reading the catalog never waits.
CREATE TABLE zoneproof.deparsed (
    relid oid,
    function oid,
    -- Set for a default that a router may have to write out.
    column_name name,
    events text,
    sql text NOT NULL
);
ALTER TABLE zoneproof.deparsed REPLICA IDENTITY FULL;
CREATE INDEX ON zoneproof.deparsed (relid);

-- One row: a digest of all the DDL that blocks have ever run, equal on all shards.
CREATE TABLE zoneproof.block_ddl (digest bytea NOT NULL);
INSERT INTO zoneproof.block_ddl VALUES ('');

-- One row for each table that a statement changed. The decoder reads the first
-- four columns by their order.
CREATE TABLE zoneproof.definitions (
    -- Rises in the order of the commits, since DDL is serialised.
    number bigint PRIMARY KEY,
    relid oid NOT NULL,
    -- Null once the table is dropped.
    facts jsonb,
    news jsonb NOT NULL,
    lsn pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn(),
    superseded timestamptz
);
CREATE INDEX ON zoneproof.definitions (relid) WHERE superseded IS NULL;

CREATE PUBLICATION zoneproof FOR ALL TABLES WITH (publish_generated_columns = stored);

SELECT zoneproof.define_constant('catalog_version', version),
    zoneproof.define_constant('secret_digest', sha256(convert_to(secret, 'UTF8'))),
    zoneproof.define_constant('tag_prefix', current_setting('founding.prefix')),
    zoneproof.define_constant('this_shard', shard),
    zoneproof.define_constant('shard_count', cardinality(starts)),
    zoneproof.define_constant('range_starts', starts),
    -- This shard's start, and the next shard's if there is one.
    zoneproof.define_constant('own_range', starts[shard + 1 : shard + 2])
FROM zoneproof.ddl, zoneproof.installation,
    CAST(current_setting('founding.shard') AS integer) AS shard,
    CAST(current_setting('founding.starts') AS bytea[]) AS starts;

SELECT zoneproof.define_constant('recent_ddl', jsonb_build_object('version', version, 'since', version, 'relations', '{}'::jsonb))
FROM zoneproof.ddl;

-- watch_unsharded replaces this.
CREATE FUNCTION zoneproof.may_have_strayed() RETURNS boolean RETURN false;
