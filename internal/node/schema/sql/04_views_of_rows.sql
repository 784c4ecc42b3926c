-- The tables whose rows could be too large for the change stream, or unreadable.
--
-- Most types are not stored in 32 kB if their text is that large, however well they
-- compress. Many numerics in one value are, since 1e131071 takes 8 bytes. And a vector
-- that was cast from an array may have no text at all. With such types the text itself is
-- measured, and without them only a table that has a TOAST table needs a bound.
CREATE OR REPLACE VIEW zoneproof.row_bounds (relid, by_text) AS
SELECT p.relid, odd.columns > 0
FROM zoneproof.placements p JOIN pg_class c ON c.oid = p.relid, LATERAL (
    SELECT count(*) AS columns, bool_or(y.typlen < 0) AS varying FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
    WHERE attrelid = c.oid AND attnum > 0 AND (y.oid >= 16384 AND y.typtype <> 'e' OR y.typtype = 'c'
        OR (SELECT typtype FROM pg_type WHERE oid = y.typelem) = 'c'
        OR y.typname ~ '^_?(jsonb|jsonpath|nummultirange|oidvector|int2vector)$|^_(numeric|numrange)$')) AS odd
WHERE c.relkind = 'r' AND (c.reltoastrelid <> 0 OR odd.varying);
