-- When this shard was about to prepare each other's join. A restore to an earlier moment does without that one.
CREATE TABLE zoneproof.joins (
    shard integer PRIMARY KEY,
    prepared timestamptz NOT NULL,
    lsn pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn()
);
