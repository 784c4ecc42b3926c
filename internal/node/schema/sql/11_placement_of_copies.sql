-- Reference tables (rule 22). A write runs on shard 0 alone, with its defaults and triggers.
-- Every copy records the rows that change in it, and cannot commit until a router has taken
-- that record. The router has the other shards repeat shard 0's, and compares theirs with it.

-- Rows are compared as text, so all that shapes it is pinned.
CREATE OR REPLACE FUNCTION zoneproof.spell(whole record) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET TimeZone = 'UTC'
SET DateStyle = 'ISO' SET IntervalStyle = 'iso_8601' SET extra_float_digits = 1 SET bytea_output = hex AS $$
BEGIN
    RETURN concat(whole);
END $$;

-- The text by which a row is stored, and not just found.
CREATE OR REPLACE FUNCTION zoneproof.spell_exactly(whole anyelement) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET TimeZone = 'UTC'
SET DateStyle = 'ISO' SET IntervalStyle = 'iso_8601' SET extra_float_digits = 1 SET bytea_output = hex AS $$
BEGIN
    RETURN coalesce(zoneproof.respelled(whole), concat(whole));
END $$;

-- The client may not be allowed to read the rows, which PostgreSQL's debugging output would quote.
CREATE OR REPLACE FUNCTION zoneproof.record_edit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    SET CONSTRAINTS zoneproof.require_taken DEFERRED; -- the client may have made all immediate
    INSERT INTO zoneproof.edits (relid, was, becomes) VALUES (tg_relid,
        CASE WHEN tg_op <> 'INSERT' THEN zoneproof.spell(OLD) END, CASE WHEN tg_op <> 'DELETE' THEN zoneproof.spell_exactly(NEW) END);
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.require_taken() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.refuse(format('a write to the reference table %s would reach only one of its copies', relid::regclass),
        'Write it by name, not through dynamic SQL or a deferred trigger.')
    FROM zoneproof.edits WHERE number = NEW.number;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.claim_edits(secret bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.require_node(secret);
    UPDATE zoneproof.edits SET claimed = true;
END $$;

-- Copies find a row by its output, since an earlier release gave them no more. So this fails if an edit has left two different rows with one output.
CREATE OR REPLACE FUNCTION zoneproof.require_no_twins(target regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lifted oid[];
BEGIN
    IF zoneproof.prints_inexactly((SELECT reltype FROM pg_class WHERE oid = target)) AND zoneproof.exact_key(target) IS NULL THEN
        lifted := zoneproof.force_policies(ARRAY[target], false);
        PERFORM zoneproof.refuse(format('two rows of the reference table %s differ only in what their text leaves out', target), 'Give it a primary key of another type.')
        FROM zoneproof.read_as(zoneproof.owner_of(target), format('SELECT output FROM (
                SELECT o.o, coalesce(t.*), count(*) OVER (PARTITION BY o.o) FROM ONLY %s AS t, zoneproof.spell(t.*) AS o) AS spelled (output, whole, alike)
            WHERE alike > 1 GROUP BY output HAVING count(DISTINCT zoneproof.spell_exactly(whole)) > 1 AND bool_or(zoneproof.spell_exactly(whole) = ANY ($1))', target),
            ARRAY(SELECT becomes FROM zoneproof.edits WHERE relid = target));
        PERFORM zoneproof.force_policies(lifted, true);
    END IF;
END $$;

-- Returns the edits on shard 0, their digest on any other, and null if there are none.
CREATE OR REPLACE FUNCTION zoneproof.take_edits() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    edits text;
BEGIN
    PERFORM zoneproof.refuse('this shard''s primary runs a release that cannot write a reference table', 'Finish the upgrade.')
    FROM zoneproof.edits WHERE NOT claimed;
    IF zoneproof.this_shard() = 0 THEN
        PERFORM zoneproof.require_no_twins(relid) FROM zoneproof.edits WHERE becomes IS NOT NULL GROUP BY relid;
    END IF;
    WITH taken AS (DELETE FROM zoneproof.edits RETURNING *)
    SELECT json_agg(json_build_array(relid::regclass, was, becomes) ORDER BY number) INTO edits FROM taken;
    IF octet_length(edits) > 32 * 1024 * 1024 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'a statement may write up to 32 MB of rows to reference tables',
            HINT = 'Write fewer rows at a time, or shard the table.';
    END IF;
    RETURN CASE WHEN zoneproof.this_shard() = 0 THEN edits ELSE encode(sha256(convert_to(edits, 'UTF8')), 'hex') END;
END $$;

-- An item of FROM that has the row whose text is a parameter.
CREATE OR REPLACE FUNCTION zoneproof.spelled_row(target regclass, parameter integer, alias text) RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT format('pg_catalog.unnest(ARRAY[$%s::%s]) AS %s', parameter, reltype::regtype, alias) FROM pg_class WHERE oid = target);

-- The index of a table's primary key, if a row's output gives that key exactly.
CREATE OR REPLACE FUNCTION zoneproof.exact_key(target regclass) RETURNS oid
STABLE RETURN (SELECT indexrelid FROM pg_index WHERE indrelid = target AND indisprimary AND indimmediate AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = target AND attnum = ANY (indkey[0:indnkeyatts - 1]) AND zoneproof.prints_inexactly(atttypid)));

-- The condition that t is the row "was", whose output or exact text is $1. It runs under the client's
-- search_path, so it names each operator's schema: the client's own would see the rows.
CREATE OR REPLACE FUNCTION zoneproof.same_row(target regclass) RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT coalesce(string_agg(format('t.%I OPERATOR(%s.%s) was.%1$I', attname, oprnamespace::regnamespace, oprname), ' AND '),
        format('t.ctid OPERATOR(pg_catalog.=) (SELECT ctid FROM %s AS u WHERE zoneproof.spell(u.*) OPERATOR(pg_catalog.=) ANY (ARRAY[$1, (SELECT zoneproof.spell(was.*) FROM %s)]) LIMIT 1)',
            target, zoneproof.spelled_row(target, 1, 'was')))
    FROM pg_index i CROSS JOIN generate_series(0, i.indnkeyatts - 1) AS n
    JOIN pg_attribute ON attrelid = i.indrelid AND attnum = i.indkey[n]
    JOIN pg_opclass c ON c.oid = i.indclass[n]
    JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (c.opcfamily, c.opcintype, c.opcintype, 3)
    JOIN pg_operator o ON o.oid = amopopr
    WHERE i.indexrelid = (SELECT zoneproof.exact_key(target)));

-- The statements that turn the row $1 into the row $2.
CREATE OR REPLACE FUNCTION zoneproof.edit_statements(target regclass, OUT inserts text, OUT updates text, OUT deletes text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp BEGIN ATOMIC
    SELECT format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM %s', target, stored, becomes),
        CASE WHEN assignable IS NULL THEN 'SELECT' -- and the router finds that the copies would differ
            ELSE format('UPDATE %s AS t SET (%s) = (SELECT %2$s FROM %s) FROM %s WHERE %s', target, assignable, becomes, was, same_key) END,
        format('DELETE FROM %s AS t USING %s WHERE %s', target, was, same_key)
    FROM zoneproof.spelled_row(target, 1, 'was') AS was, zoneproof.spelled_row(target, 2, 'becomes') AS becomes,
        zoneproof.same_row(target) AS same_key, (
        SELECT string_agg(quote_ident(attname), ', '), string_agg(quote_ident(attname), ', ') FILTER (WHERE attidentity <> 'a')
        FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated = '') AS columns (stored, assignable);
END;

-- The same for an update that leaves alone each column that a foreign key could refer to, or null if it gains nothing.
-- Where a table has a BEFORE trigger, even a muted one, merely naming one locks the row against new references.
CREATE OR REPLACE FUNCTION zoneproof.update_beside_keys(target regclass) RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT format('UPDATE %s AS t SET (%s) = (SELECT %2$s FROM %s) FROM %s WHERE %s'
            ' AND pg_catalog.record_image_eq(ROW(%s), (SELECT ROW(%s) FROM %3$s))',
        target, others, zoneproof.spelled_row(target, 2, 'becomes'), zoneproof.spelled_row(target, 1, 'was'), zoneproof.same_row(target),
        old_keys, new_keys)
    FROM (
        SELECT string_agg(quote_ident(attname), ', ') FILTER (WHERE NOT is_key),
            string_agg(format('t.%I', attname), ', ') FILTER (WHERE is_key), string_agg(format('becomes.%I', attname), ', ') FILTER (WHERE is_key)
        FROM pg_attribute, LATERAL (SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = target AND indisunique
            AND indexprs IS NULL AND indpred IS NULL AND attnum = ANY (indkey[0:indnkeyatts - 1]))) AS k (is_key)
        WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attidentity <> 'a') AS columns (others, old_keys, new_keys)
    WHERE others IS NOT NULL AND old_keys IS NOT NULL
        AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgtype & 19 = 19)); -- BEFORE UPDATE FOR EACH ROW

-- This evaluates the table's checks, so it has no privilege (rule 18). An edit's fourth item, if any, says whether its table's code must not run as the client.
CREATE OR REPLACE FUNCTION zoneproof.repeat_edits(edits pg_catalog.json) RETURNS void
LANGUAGE plpgsql SET array_nulls = on SET xmloption = content AS $$
DECLARE
    edit pg_catalog.text[];
    target pg_catalog.text := '';
    statements record;
    beside_keys pg_catalog.text;
    updated pg_catalog.int8;
    strange boolean;
BEGIN
    FOR edit IN SELECT ARRAY(SELECT pg_catalog.json_array_elements_text(e)) FROM pg_catalog.json_array_elements(edits) AS e LOOP
        IF edit[1] OPERATOR(pg_catalog.<>) target THEN
            target := edit[1];
            statements := zoneproof.edit_statements(target::pg_catalog.regclass);
            beside_keys := zoneproof.update_beside_keys(target::pg_catalog.regclass);
            strange := CASE WHEN edit[4] IS NULL THEN zoneproof.is_left_to_owner(target::pg_catalog.regclass)
                ELSE edit[4]::boolean AND zoneproof.has_strangers_code(target::pg_catalog.regclass) END;
        END IF;
        IF strange THEN
            PERFORM zoneproof.continue_as_owner('repeat_edits', edit);
            CONTINUE;
        ELSIF beside_keys IS NOT NULL AND edit[2] IS NOT NULL AND edit[3] IS NOT NULL THEN
            EXECUTE beside_keys USING edit[2], edit[3];
            GET DIAGNOSTICS updated = ROW_COUNT;
            CONTINUE WHEN updated OPERATOR(pg_catalog.>) 0;
        END IF;
        EXECUTE CASE WHEN edit[2] IS NULL THEN statements.inserts WHEN edit[3] IS NULL THEN statements.deletes ELSE statements.updates END
        USING edit[2], edit[3];
    END LOOP;
END $$;

CREATE OR REPLACE VIEW zoneproof.copy_violations (message, hint) AS
SELECT format('the reference table %s cannot have partitions, children or a parent', relid::regclass), 'Use a plain table.'
FROM zoneproof.placements JOIN pg_class c ON c.oid = relid
WHERE copied AND (relkind = 'p' OR EXISTS (SELECT FROM pg_inherits WHERE relid IN (inhparent, inhrelid)))
UNION ALL
SELECT format('the reference table %s needs a column that is not generated', relid::regclass), 'Add one first.'
FROM zoneproof.changed_tables
WHERE copied AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
UNION ALL
SELECT format('each shard would compute its own values for the rows of the reference table %s', relid::regclass),
    'Add a column with no default or a constant one, and fill it with UPDATE.'
FROM zoneproof.placements JOIN zoneproof.rewritten USING (relid)
WHERE copied AND zoneproof.shard_count() > 1 AND pg_relation_size(relid) > 0;

-- Follows each piece of DDL. Shard 0 has run the table's triggers and cascades already, so
-- other shards mute all but those that guard their own sharded rows. Our trigger's name
-- sorts before the usual ones, so that it records a row before they can change it again.
CREATE OR REPLACE FUNCTION zoneproof.keep_copies() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    repair text;
BEGIN
    PERFORM zoneproof.refuse(message, hint) FROM zoneproof.copy_violations;
    PERFORM zoneproof.end_doubt(dropped::oid) FROM jsonb_object_keys(zoneproof.doubted_copies()) AS dropped
    WHERE dropped::oid NOT IN (SELECT relid FROM zoneproof.placements);
    -- Rows travel as text, and that of an xml value may lack its declaration.
    PERFORM zoneproof.refuse(format('the reference table %s cannot have values of type xml', relid::regclass), 'Store them as text.')
    FROM zoneproof.changed_tables JOIN pg_attribute ON attrelid = relid AND attnum > 0
    WHERE CASE WHEN copied THEN atttypid = 'xml'::regtype OR jsonb_path_exists(zoneproof.shapes_of(ARRAY[atttypid]),
        '$.** ? (@.base == $xml || @.element == $xml || @.type == $xml)', jsonb_build_object('xml', 'xml'::regtype::oid::bigint)) END;
    FOR repair IN
        SELECT 'CREATE OR REPLACE ' || wanted FROM zoneproof.placements
        LEFT JOIN pg_trigger t ON tgrelid = relid AND tgname = '0_zoneproof_copy' AND tgenabled = 'O',
        format('TRIGGER "0_zoneproof_copy" AFTER INSERT OR DELETE OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION zoneproof.record_edit()',
            relid::regclass) AS wanted
        WHERE copied AND zoneproof.shard_count() > 1 AND pg_get_triggerdef(t.oid) IS DISTINCT FROM 'CREATE ' || wanted
        UNION ALL
        SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
        FROM pg_trigger WHERE tgfoid = 'zoneproof.record_edit'::regproc AND tgname <> '0_zoneproof_copy'
        UNION ALL
        SELECT format('ALTER TABLE %s ENABLE %s TRIGGER %I', tgrelid::regclass, CASE WHEN muted THEN 'REPLICA' END, tgname)
        FROM zoneproof.placements own JOIN pg_trigger ON tgrelid = own.relid JOIN pg_proc f ON f.oid = tgfoid
        LEFT JOIN zoneproof.placements other ON other.relid = tgconstrrelid AND tgisinternal,
        LATERAL (SELECT other.key IS NULL) AS wanted (muted)
        WHERE own.copied AND zoneproof.this_shard() <> 0 AND tgenabled <> 'D' AND muted <> (tgenabled = 'R')
            AND pronamespace <> 'zoneproof'::regnamespace
    LOOP
        EXECUTE repair;
    END LOOP;
END $$;

-- Makes a table a reference table, and records its rows as inserted. If it is one, rows has their digest, for the router to compare.
CREATE OR REPLACE FUNCTION zoneproof.assign_copies(target regclass, rows text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t zoneproof.tables := zoneproof.table_to_place(target, NULL);
BEGIN
    PERFORM zoneproof.require_direct_call();
    IF t.copied THEN
        IF rows IS NULL THEN
            PERFORM zoneproof.refuse(format('reference_table could miss rows as it compares the copies of %s', t.name),
                'Use READ COMMITTED, and turn FORCE ROW LEVEL SECURITY off for that transaction.')
            WHERE zoneproof.is_doubted(target) AND NOT zoneproof.repeats_lost_ddl();
        ELSIF NOT zoneproof.repeats_lost_ddl() THEN
            PERFORM set_config('zoneproof.copy_digest', concat(rows), true), set_config('zoneproof.digested', target::oid::text, true);
        END IF;
        RETURN;
    ELSIF t.key IS NOT NULL THEN
        PERFORM zoneproof.refuse(format('%s is already sharded by %I', t.name, t.key_name),
            'To place rows differently, copy them into a new table.');
    ELSIF current_setting('transaction_isolation') <> 'read committed' THEN
        PERFORM zoneproof.refuse('reference_table could miss rows under this isolation level', 'Use READ COMMITTED.');
    END IF;
    UPDATE zoneproof.placements SET copied = true, columns = NULL WHERE relid = target;
    PERFORM zoneproof.touch('pg_class', target), zoneproof.define_constant('last_placement', version) FROM zoneproof.ddl;
    IF zoneproof.repeats_lost_ddl() THEN -- the other shards have had rows that this one lacks
        PERFORM zoneproof.define_constant('doubted_copies', zoneproof.doubted_copies() || jsonb_build_object(target::oid, now()))
        WHERE zoneproof.shard_count() > 1;
        RETURN;
    END IF;
    SET CONSTRAINTS zoneproof.require_taken DEFERRED;
    INSERT INTO zoneproof.edits (relid, becomes) SELECT target, unnest(rows) WHERE zoneproof.shard_count() > 1;
END $$;

-- What assign_copies takes.
CREATE OR REPLACE FUNCTION zoneproof.rows_to_copy(target regclass) RETURNS text[]
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT zoneproof.inspect(target, CASE WHEN copied THEN zoneproof.digest_query(target) ELSE format('SELECT zoneproof.spell_exactly(t.*) FROM ONLY %s AS t', target) END)
        FROM zoneproof.table_to_place(target, NULL));
END $$;

CREATE OR REPLACE FUNCTION zoneproof.reference_table("table" regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    rows text[];
BEGIN
    IF "table" IS NULL THEN
        RAISE null_value_not_allowed USING MESSAGE = 'reference_table needs a table';
    END IF;
    EXECUTE format('LOCK %s', "table");
    IF zoneproof.definition("table", 'zoneproof_guard') = zoneproof.guard_for(NULL)
        OR zoneproof.definition("table", 'zoneproof_guard') = 'CHECK (zoneproof.on_every_shard())'
            AND current_setting('transaction_isolation') = 'read committed' AND NOT row_security_active("table")
    THEN
        rows := zoneproof.rows_to_copy("table");
    END IF;
    PERFORM zoneproof.assign_copies("table", rows);
    PERFORM zoneproof.repair_tables();
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.record_edit, zoneproof.require_taken, zoneproof.require_no_twins, zoneproof.keep_copies FROM PUBLIC;
