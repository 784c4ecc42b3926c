-- A constraint must judge rows by their transaction's time, and a shard's own now() can't be set. So in its stored
-- tree, each reading of the time is wrapped in a JSONVALUEEXPR. PostgreSQL prints that node as its raw_expr, and
-- takes its value from its formatted_expr. Dumps and schema tools thus see the constraint as it was written.
--
-- Those trees name the functions below with no recorded dependency, so never drop one.

-- See vouch_for_clock.
CREATE OR REPLACE FUNCTION zoneproof.shared_now() RETURNS timestamptz STABLE PARALLEL SAFE
RETURN CASE WHEN current_setting('zoneproof.now', true) <> '' AND current_setting('backtrace_functions') IN ('', md5(current_setting('zoneproof.now', true)))
    THEN current_setting('zoneproof.now', true)::timestamptz ELSE now() END;

-- One for each type. A constant of "char" is written alike in either byte order.
CREATE OR REPLACE FUNCTION zoneproof.shared_as_timestamptz(digits "char") RETURNS timestamptz STABLE PARALLEL SAFE
RETURN "timestamptz"(zoneproof.shared_now(), digits::integer);
CREATE OR REPLACE FUNCTION zoneproof.shared_as_timestamp(digits "char") RETURNS timestamp STABLE PARALLEL SAFE
RETURN "timestamp"(zoneproof.shared_now()::timestamp, digits::integer);
CREATE OR REPLACE FUNCTION zoneproof.shared_as_timetz(digits "char") RETURNS timetz STABLE PARALLEL SAFE
RETURN "timetz"(zoneproof.shared_now()::timetz, digits::integer);
CREATE OR REPLACE FUNCTION zoneproof.shared_as_time(digits "char") RETURNS time STABLE PARALLEL SAFE
RETURN "time"(zoneproof.shared_now()::time, digits::integer);

-- The type has no input function, but is stored as text.
CREATE OR REPLACE FUNCTION zoneproof.as_tree(tree text, rest text DEFAULT '') RETURNS pg_node_tree LANGUAGE internal STRICT AS 'textcat';

CREATE OR REPLACE FUNCTION zoneproof.shared_readings() RETURNS TABLE (reading text, wrapped text) STABLE
BEGIN ATOMIC
    SELECT format('([{]%s[^{}]*[}])', reading), format('{JSONVALUEEXPR :raw_expr \1 :formatted_expr {FUNCEXPR :funcid %s :funcresulttype %s '
        ':funcretset false :funcvariadic false :funcformat 0 :funccollid 0 :inputcollid 0 :args %s :location -1} '
        ':format {JSONFORMAT :format_type 0 :encoding 0 :location -1}}', oid, prorettype, args)
    FROM pg_proc, LATERAL (
        SELECT 'FUNCEXPR :funcid (?:1299|2647) ', '<>' WHERE proname = 'shared_now' -- now and transaction_timestamp
        UNION ALL
        SELECT format('SQLVALUEFUNCTION :op [1-8] :type %s :typmod (-?[0-9]) ', prorettype), '({CONST :consttype 18 :consttypmod -1 :constcollid 0 '
            ':constlen 1 :constbyval true :constisnull false :location -1 :constvalue 1 [ \2 \2 \2 \2 \2 \2 \2 \2 ]})'
        WHERE starts_with(proname, 'shared_as_')) AS forms (reading, args)
    WHERE pronamespace = 'zoneproof'::regnamespace;
END;

-- Wraps all readings, or unwraps those of tables. DDL needs them bare, to match a child's constraint with its parent's.
CREATE OR REPLACE FUNCTION zoneproof.rewrite_checks(share boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
    -- PostgreSQL's own such nodes format their value as JSON or text, and never as a time.
    wrapper constant text := '[{]JSONVALUEEXPR :raw_expr ([{][^{}]*[}]) :formatted_expr [{]FUNCEXPR :funcid [0-9]+ '
        ':funcresulttype (?:1083|1114|1184|1266) [^{}]*(?:[{]CONST [^{}]*[}][^{}]*)?[}] :format [{][^{}]*[}][}]';
    stored record;
    form record;
    tree text;
BEGIN
    FOR stored IN SELECT oid, conrelid, conbin::text FROM pg_constraint WHERE oid >= 16384 AND (share OR conrelid <> 0) AND zoneproof.tree_reads_clock(conbin) LOOP
        tree := regexp_replace(stored.conbin, wrapper, '\1', 'g');
        FOR form IN SELECT * FROM zoneproof.shared_readings() WHERE share LOOP
            tree := regexp_replace(tree, form.reading, form.wrapped, 'g');
        END LOOP;
        IF tree <> stored.conbin THEN
            UPDATE pg_constraint SET conbin = zoneproof.as_tree(tree) WHERE oid = stored.oid;
            -- Backends then read the table's constraints again.
            UPDATE pg_attribute SET attnum = attnum WHERE attrelid = stored.conrelid AND attname = 'tableoid';
        END IF;
    END LOOP;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.as_tree, zoneproof.rewrite_checks FROM PUBLIC;
