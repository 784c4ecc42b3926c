ALTER TABLE zoneproof.uniques
    -- Its index, as of the last DDL on the table. A concurrent rebuild or drop leaves this stale.
    ADD indexid oid,
    -- Whether that has been dropped on all shards, and not just by this one's part of DROP INDEX CONCURRENTLY.
    ADD dropped boolean NOT NULL DEFAULT false;
CREATE INDEX ON zoneproof.uniques (indexid);

DROP FUNCTION IF EXISTS zoneproof.register_uniques;
