-- The size of the catalog after the last statement, and the last transaction that changed LC_CTYPE.
ALTER TABLE zoneproof.ddl ADD catalog_bytes integer NOT NULL DEFAULT 0, ADD alphabets_author xid8, REPLICA IDENTITY FULL;
