-- Tells a duplicate that is only locked, for which PostgreSQL's inserts don't wait, from one that is being changed.
-- No lock of a row can, since FOR UPDATE conflicts with all that a DELETE does. The row's header can.

CREATE OR REPLACE FUNCTION zoneproof.raw_page(relation text, block bigint) RETURNS bytea
LANGUAGE c STRICT AS '$libdir/pageinspect', 'get_raw_page_1_9';
REVOKE EXECUTE ON FUNCTION zoneproof.raw_page FROM PUBLIC;

CREATE OR REPLACE FUNCTION zoneproof.row_headers(page bytea, OUT item smallint, OUT start smallint, OUT state smallint, OUT length smallint,
    OUT author xid, OUT holder xid, OUT command integer, OUT successor tid, OUT infomask2 integer, OUT infomask integer,
    OUT header_length smallint, OUT nulls text, OUT old_oid oid, OUT data bytea) RETURNS SETOF record
LANGUAGE c STRICT AS '$libdir/pageinspect', 'heap_page_items';
REVOKE EXECUTE ON FUNCTION zoneproof.row_headers FROM PUBLIC;

-- Whether it is certain that nobody has updated or deleted a row. The caller's snapshot must see that, and so keep its address.
CREATE OR REPLACE FUNCTION zoneproof.is_unchanged(relation regclass, address tid) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lock_only constant integer := 0x0080;
    no_holder constant integer := 0x0800;
    place constant bigint[] := translate(address::text, '()', '{}');
BEGIN
    IF zoneproof.client_reads_all(relation) IS NOT true OR (SELECT relkind <> 'r' FROM pg_class WHERE oid = relation) THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM zoneproof.row_headers(zoneproof.raw_page(relation::text, place[1])) WHERE item = place[2] AND infomask & (lock_only | no_holder) <> 0);
END $$;
