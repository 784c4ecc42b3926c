-- Each row is deleted as soon as it is made. The change stream's decoder reads it from the WAL.
CREATE TABLE zoneproof.notifications (transaction xid8, pid integer, channel text, payload text STORAGE MAIN) WITH (vacuum_truncate = off);
