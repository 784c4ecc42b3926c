-- A constraint must judge rows by their transaction's time, and a shard's own now() can't be set. So each
-- reading of the time in its stored tree takes one of three forms:
--
--   bare     as it was written.
--   marked   as the argument of a stand-in, which ignores it and gives the shared time. SQL can spell this
--            form, so DDL that validates a constraint uses it.
--   wrapped  in a JSONVALUEEXPR, which PostgreSQL prints as the bare form and evaluates as the marked one.
--            Only this form is committed, so dumps and schema tools see the constraint as it was written.
--
-- Those trees name the stand-ins with no recorded dependency, so never drop one.

-- The time in zoneproof.now, if the node has vouched for it: see vouch_for_clock. It isn't inlined, so a plan that needs none pays little.
CREATE OR REPLACE FUNCTION zoneproof.vouched_now() RETURNS timestamptz
LANGUAGE plpgsql STABLE PARALLEL SAFE COST 1 AS $$
DECLARE
    moment pg_catalog.text := pg_catalog.current_setting('zoneproof.now');
    digest pg_catalog.text := pg_catalog.left(pg_catalog.current_setting('backtrace_functions'), 32);
BEGIN
    RETURN CASE WHEN digest OPERATOR(pg_catalog.=) '' OR digest OPERATOR(pg_catalog.=) pg_catalog.md5(moment) THEN moment::pg_catalog.timestamptz END;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.shared_now() RETURNS timestamptz STABLE PARALLEL SAFE
RETURN coalesce(CASE WHEN current_setting('zoneproof.now', true) <> '' THEN zoneproof.vouched_now() END, now());

-- A router sets this for one statement of DDL, in which it has marked the constraints.
CREATE OR REPLACE FUNCTION zoneproof.ddl_start() RETURNS timestamptz STABLE PARALLEL SAFE
RETURN nullif(current_setting('zoneproof.ddl_start', true), '')::timestamptz;

-- The precision is in a stand-in's name, since a constant's tree depends on the machine.
DO $$
DECLARE
    type text;
BEGIN
    FOREACH type IN ARRAY '{timestamptz,timestamp,timetz,time}'::text[] LOOP
        FOR digits IN 0..6 LOOP
            EXECUTE format('CREATE OR REPLACE FUNCTION zoneproof.stand_in_%1$s_%2$s(%1$s) RETURNS %1$s STABLE PARALLEL SAFE '
                'RETURN zoneproof.shared_now()::%1$s(%2$s)', type, digits);
        END LOOP;
    END LOOP;
END $$;

-- A router shares this time for the length of one statement on several shards.
CREATE OR REPLACE FUNCTION zoneproof.stand_in_statement(timestamptz) RETURNS timestamptz STABLE PARALLEL SAFE
RETURN CASE WHEN current_setting('zoneproof.statement_start', true) <> ''
        AND right(current_setting('backtrace_functions'), 32) IN ('', md5(current_setting('zoneproof.statement_start', true)))
    THEN current_setting('zoneproof.statement_start', true)::timestamptz ELSE $1 END;

-- For each stand-in, a pattern of the bare readings that it takes, and their replacement in the other forms.
-- A tree without the clue has no such reading. The functions are statement_timestamp, now and transaction_timestamp.
CREATE OR REPLACE VIEW zoneproof.stand_ins (function, clue, reading, marked, wrapped) AS
SELECT oid, CASE WHEN right(proname, 1) < '6' THEN format(':type %s :typmod %s ', prorettype, right(proname, 1)) ELSE '' END,
    format('([{](?:%s)[^{}]*[}])', reading), marked,
    format('{JSONVALUEEXPR :raw_expr \1 :formatted_expr %s :format {JSONFORMAT :format_type 0 :encoding 0 :location -1}}', marked)
FROM pg_proc,
format('{FUNCEXPR :funcid %s :funcresulttype %s :funcretset false :funcvariadic false :funcformat 0 :funccollid 0 :inputcollid 0 '
    ':args (\1) :location -1}', oid, prorettype) AS marked,
LATERAL (SELECT CASE WHEN proname = 'stand_in_statement' THEN 'FUNCEXPR :funcid 2648 '
    ELSE format('SQLVALUEFUNCTION :op [1-8] :type %s :typmod (?:%s) ', prorettype, replace(right(proname, 1), '6', '6|-1'))
        || CASE proname WHEN 'stand_in_timestamptz_6' THEN '|FUNCEXPR :funcid (?:1299|2647) ' ELSE '' END END) AS bare (reading)
WHERE pronamespace = 'zoneproof'::regnamespace AND starts_with(proname, 'stand_in_');

-- Gives every reading one form. Those of domains are never left bare, since only tables' constraints are merged.
CREATE OR REPLACE FUNCTION zoneproof.rewrite_checks(form text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
    marking text;
    stored record;
    stand_in record;
    tree text;
BEGIN
    FOR stored IN
        SELECT c.* FROM (
            SELECT objid FROM zoneproof.objects WHERE 'clock' = ANY (marks) UNION SELECT zoneproof.touched_in('pg_class') UNION SELECT 0 WHERE form <> 'bare'
        ) AS holders, LATERAL (
            SELECT oid, conname, conrelid, conbin::text FROM pg_constraint WHERE conrelid = objid AND oid::bigint >= 16384 AND conbin IS NOT NULL OFFSET 0) AS c
    LOOP
        CONTINUE WHEN NOT zoneproof.tree_reads_clock(stored.conbin);
        marking := coalesce(marking, (
            SELECT format('[{]FUNCEXPR :funcid (?:%s) [^{}]*([{][^{}]*[}])[^{}]*[}]', string_agg(function::text, '|')) FROM zoneproof.stand_ins));
        PERFORM zoneproof.refuse(format('constraint %I reads the time in a text that the router could not rewrite', stored.conname),
            'Each shard would judge its rows by its own clock. Add it in a statement of its own, and write pg_catalog.now().')
        WHERE form = 'wrapped' AND zoneproof.ddl_start() IS NOT NULL
            AND EXISTS (SELECT FROM zoneproof.stand_ins
                WHERE CASE WHEN strpos(stored.conbin, clue) > 0 THEN regexp_replace(stored.conbin, marking, '', 'g') ~ reading END);
        tree := regexp_replace(stored.conbin, '[{]JSONVALUEEXPR :raw_expr [{][^{}]*[}] :formatted_expr ' || marking || ' :format [{][^{}]*[}][}]', '\1', 'g');
        tree := regexp_replace(tree, marking, '\1', 'g');
        FOR stand_in IN SELECT * FROM zoneproof.stand_ins WHERE form <> 'bare' AND strpos(stored.conbin, clue) > 0 LOOP
            tree := regexp_replace(tree, stand_in.reading, CASE form WHEN 'marked' THEN stand_in.marked ELSE stand_in.wrapped END, 'g');
        END LOOP;
        IF tree <> stored.conbin THEN
            UPDATE pg_constraint SET conbin = zoneproof.as_tree(tree) WHERE oid = stored.oid;
            DELETE FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = stored.oid
                AND refclassid = 'pg_proc'::regclass AND refobjid IN (SELECT function FROM zoneproof.stand_ins);
            -- Backends then read the table's constraints again.
            UPDATE pg_attribute SET attnum = attnum WHERE attrelid = stored.conrelid AND attname = 'tableoid';
        END IF;
    END LOOP;
END $$;

-- During DDL, stored constraints have the form of those in its text, so that a child's can match its parent's.
CREATE OR REPLACE FUNCTION zoneproof.unwrap_checks() RETURNS void
RETURN zoneproof.rewrite_checks(CASE WHEN zoneproof.ddl_start() IS NULL THEN 'bare' ELSE 'marked' END);

CREATE OR REPLACE FUNCTION zoneproof.wrap_checks() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM zoneproof.rewrite_checks('wrapped');
    PERFORM set_config('zoneproof.ddl_start', '', true) WHERE zoneproof.ddl_start() IS NOT NULL;
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.as_tree, zoneproof.rewrite_checks, zoneproof.unwrap_checks, zoneproof.wrap_checks FROM PUBLIC;
