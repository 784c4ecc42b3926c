-- The DDL that code has run, until a router takes it. No transaction commits a row.
CREATE TABLE zoneproof.code_ddl (
    number integer PRIMARY KEY,
    -- The stack above it, which begins with its text.
    callers text NOT NULL,
    settings jsonb NOT NULL,
    -- Whether it has changed a sharded table. This is null while it runs.
    sharded boolean,
    -- How things stood when it began. They are null afterwards.
    sharded_before oid[],
    entangled_before oid[],
    bytes_before bigint
);
CREATE INDEX ON zoneproof.code_ddl (number) WHERE sharded IS NULL;
