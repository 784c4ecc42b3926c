-- No event trigger sees TRUNCATE, which must reach every shard as DDL does.

-- Whether this transaction wrote a row that it can see. A frozen row keeps its id, which comes round
-- again, so age() can't tell. This errs only while another transaction with that very id is open.
CREATE OR REPLACE FUNCTION zoneproof.is_own(author xid) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own bigint := pg_current_xact_id_if_assigned()::text;
    ahead bigint := (author::text::bigint - own) & 0xFFFFFFFF;
BEGIN
    IF own IS NULL OR ahead > 0x7FFFFFFF THEN
        RETURN false;
    END IF;
    BEGIN
        RETURN pg_xact_status((own + ahead)::text::xid8) = 'in progress';
    EXCEPTION WHEN invalid_parameter_value THEN
        RETURN false; -- nobody has that id yet
    END;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.refuse_lone_truncation(relid oid) RETURNS boolean
RETURN zoneproof.refuse(format('%s would be truncated on one shard alone', relid::regclass),
    'Send TRUNCATE as a statement of its own, not from a function.');

CREATE OR REPLACE FUNCTION zoneproof.before_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF strpos(stack, E'\n') > 0 OR NOT (SELECT permitted AND zoneproof.is_author() FROM zoneproof.ddl) THEN
        PERFORM zoneproof.refuse_lone_truncation(tg_relid);
    END IF;
    RETURN NULL;
END $$;

-- The tables of this transaction that lack that trigger. A migration would have to wait for every
-- table's writers to add it, so a table of an earlier release gets it from the first DDL that changes it.
-- Till then, a TRUNCATE shows in its row of pg_class, which refuse_uncoordinated looks at.
-- The trigger has a name that earlier releases leave out of a dump.
CREATE OR REPLACE VIEW zoneproof.truncatable AS
SELECT c.oid AS relid, wanted, zoneproof.is_own(c.xmin) AS changed, ARRAY(SELECT mode FROM zoneproof.locked WHERE relid = c.oid) AS locks
FROM zoneproof.placements p JOIN pg_class c ON c.oid = p.relid
LEFT JOIN pg_trigger t ON tgrelid = c.oid AND tgname = 'zoneproof_copy' AND tgenabled = 'O',
format('TRIGGER zoneproof_copy BEFORE TRUNCATE ON %s FOR EACH STATEMENT EXECUTE FUNCTION zoneproof.before_truncate()', c.oid::regclass) AS wanted
WHERE (p.key IS NOT NULL OR p.copied) AND relkind = 'r' AND zoneproof.shard_count() > 1
    AND (c.oid IN (SELECT relid FROM zoneproof.locked) OR age(c.xmin) <= 0)
    AND pg_get_triggerdef(t.oid) IS DISTINCT FROM 'CREATE ' || wanted;

-- Follows each piece of DDL. These tables have no partition key, so nothing is evaluated.
CREATE OR REPLACE FUNCTION zoneproof.guard_truncation() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    missing text;
BEGIN
    FOR missing IN SELECT wanted FROM zoneproof.truncatable WHERE changed OR locks && '{ShareRowExclusiveLock,AccessExclusiveLock}' LOOP
        EXECUTE 'CREATE OR REPLACE ' || missing;
    END LOOP;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.before_truncate, zoneproof.guard_truncation FROM PUBLIC;
