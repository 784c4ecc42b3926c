-- A dump is text, and doesn't hold all that a catalog means. This gives a shard that joins the rest, and compares the outcome (rule 36).

CREATE OR REPLACE VIEW zoneproof.users_relations AS
SELECT oid AS relid FROM pg_class WHERE oid >= 16384 AND relnamespace NOT IN ('zoneproof'::regnamespace, 'pg_toast'::regnamespace)
EXCEPT SELECT name FROM zoneproof.moving_indexes;

-- How a dump begins and ends the statement of each function whose body it may misprint, and what that body should be.
CREATE OR REPLACE FUNCTION zoneproof.numbered_bodies() RETURNS jsonb
SET search_path = pg_catalog, pg_temp SET IntervalStyle = postgres
RETURN (SELECT jsonb_agg(jsonb_build_object('Named', named, 'Numbered', body,
        'Head', format('CREATE %s %s.%I(%s)', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, pronamespace::regnamespace, proname, pg_get_function_arguments(oid))))
    FROM pg_proc, pg_get_function_sqlbody(oid) AS named, zoneproof.body_of(oid)
    WHERE oid >= 16384 AND pronamespace <> 'zoneproof'::regnamespace AND prosqlbody IS NOT NULL AND body <> named);

-- The statements that follow the dump's. A new domain takes its base's default, and a new child its parent's.
CREATE OR REPLACE FUNCTION zoneproof.script_of_dropped_defaults() RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT string_agg(statement, '') FROM (
    SELECT format('ALTER DOMAIN %s DROP DEFAULT;', t.oid::regtype) FROM pg_type t JOIN pg_type base ON base.oid = t.typbasetype
    WHERE t.oid >= 16384 AND t.typdefaultbin IS NULL AND base.typtype = 'd'
    UNION SELECT format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT;', inhrelid::regclass, attname)
    FROM pg_inherits, pg_attribute own JOIN pg_attribute parents USING (attname)
    WHERE own.attrelid = inhrelid AND parents.attrelid = inhparent AND parents.atthasdef AND NOT own.atthasdef) AS each (statement));

-- PostgreSQL chooses some names by the order of events: those of partitions' constraints, those of constraints' triggers, which fire in that order,
-- and those of indexes' columns, after which it names new partitions' indexes. Item tells one from its relation's others on any shard.
CREATE OR REPLACE VIEW zoneproof.triggered_constraints AS
WITH RECURSIVE derived AS (
    SELECT oid, conrelid, confrelid, conname, (conrelid::regclass, conname)::text COLLATE "C" AS declared FROM pg_constraint WHERE conparentid = 0 AND (contype = 'f' OR condeferrable)
    UNION ALL SELECT c.oid, c.conrelid, c.confrelid, c.conname, declared FROM derived JOIN pg_constraint c ON conparentid = derived.oid)
SELECT oid AS id, conrelid AS relid, conname AS name, declared || confrelid::regclass AS item FROM derived WHERE conrelid IN (TABLE zoneproof.users_relations);

CREATE OR REPLACE VIEW zoneproof.constraint_triggers AS
SELECT oid AS id, tgrelid AS relid, tgname AS name, row_number() OVER (PARTITION BY tgrelid ORDER BY tgname) AS place, concat(relid::regclass, item, ' ', tgfoid) AS item
FROM pg_trigger JOIN zoneproof.triggered_constraints ON id = tgconstraint WHERE tgisinternal;

CREATE OR REPLACE VIEW zoneproof.columns_of_indexes AS
SELECT attrelid AS relid, attnum AS place, attname AS name FROM pg_index JOIN pg_attribute ON attrelid = indexrelid WHERE indexrelid IN (TABLE zoneproof.users_relations);

CREATE OR REPLACE FUNCTION zoneproof.script_of_chosen_names() RETURNS text
STABLE SET search_path = pg_catalog, pg_temp
RETURN format('SELECT zoneproof.take_chosen_names(%L, %L, %L);',
    (SELECT json_agg(each) FROM (SELECT relid::regclass, item, name FROM zoneproof.triggered_constraints) AS each),
    (SELECT json_agg(each) FROM (SELECT relid::regclass, item, place FROM zoneproof.constraint_triggers) AS each),
    (SELECT json_agg(each) FROM (SELECT relid::regclass, place, name FROM zoneproof.columns_of_indexes) AS each));

-- A table's triggers trade their own names, so that later ones still sort last. Each name is first set aside, since they must stay unique.
CREATE OR REPLACE FUNCTION zoneproof.take_chosen_names(constraints json, triggers json, columns json) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_nestloop = off AS $$
DECLARE
    traded constant json := (
        WITH own AS (
            SELECT t.*, row_number() OVER (PARTITION BY relid ORDER BY given.place) AS wanted FROM zoneproof.constraint_triggers t
            LEFT JOIN json_to_recordset(triggers) AS given (relid regclass, item text, place bigint) USING (relid, item))
        SELECT json_object_agg(own.id, other.name) FROM own JOIN own AS other ON (other.relid, other.place) = (own.relid, own.wanted) WHERE own.id <> other.id);
    aside boolean;
BEGIN
    FOREACH aside IN ARRAY ARRAY[true, false] LOOP
        UPDATE pg_constraint SET conname = CASE WHEN aside THEN gen_random_uuid()::text ELSE given.name END
        FROM json_to_recordset(constraints) AS given (relid regclass, item text, name text) JOIN zoneproof.triggered_constraints USING (relid, item)
        WHERE oid = id AND contype = 'f' AND conname <> given.name;
        UPDATE pg_trigger SET tgname = CASE WHEN aside THEN gen_random_uuid()::text ELSE value END FROM json_each_text(traded) WHERE oid = key::oid;
        UPDATE pg_attribute SET attname = CASE WHEN aside THEN gen_random_uuid()::text ELSE name END
        FROM json_to_recordset(columns) AS given (relid text, place smallint, name text) WHERE attrelid = to_regclass(relid) AND attnum = place AND attname <> name;
    END LOOP;
    UPDATE pg_class SET relhastriggers = relhastriggers WHERE oid IN (SELECT tgrelid FROM json_each_text(traded) JOIN pg_trigger t ON t.oid = key::oid);
END $$;

CREATE OR REPLACE VIEW zoneproof.users_trees AS
SELECT classid, objid, tree FROM (
    SELECT tableoid, oid, adrelid, adbin::text FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, conrelid, conbin::text FROM pg_constraint WHERE connamespace <> 'zoneproof'::regnamespace AND conname NOT IN ('zoneproof_guard', 'zoneproof_fits')
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, indrelid, concat(indexprs, indpred) FROM pg_index
    UNION ALL SELECT c.tableoid, oid, oid, concat(partexprs, relpartbound) FROM pg_class c LEFT JOIN pg_partitioned_table ON partrelid = oid
    UNION ALL SELECT tableoid, oid, polrelid, concat(polqual, polwithcheck) FROM pg_policy
    UNION ALL SELECT tableoid, oid, ev_class, concat(ev_qual, ev_action) FROM pg_rewrite
    UNION ALL SELECT tableoid, oid, tgrelid, tgqual::text FROM pg_trigger
    UNION ALL SELECT tableoid, oid, 0, concat(proargdefaults, prosqlbody) FROM pg_proc WHERE pronamespace <> 'zoneproof'::regnamespace
    UNION ALL SELECT tableoid, oid, 0, typdefaultbin::text FROM pg_type) AS stored (classid, objid, relid, tree)
WHERE objid >= 16384 AND tree <> '' AND (relid = 0 OR relid IN (TABLE zoneproof.users_relations)) AND concat(classid, ' ', objid) NOT IN (TABLE zoneproof.undumped)
    AND (classid, objid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
    AND NOT (classid = 'pg_attrdef'::regclass AND tree ~ '^([{]RELABELTYPE :arg )*[{]CONST [^}]*:constisnull true'); -- which is as good as no default

-- What a tree's names were taken for, and the constants that their text may not hold. Its shape is left out, since PostgreSQL
-- prints that exactly, but may read it back as another that means the same.
-- So are casts to a length, and how a tsquery groups its like operators. An array's first 16 bytes have an OID.
CREATE OR REPLACE FUNCTION zoneproof.bindings(tree text, inexact oid[]) RETURNS SETOF text
LANGUAGE sql STABLE BEGIN ATOMIC
    SELECT DISTINCT CASE field[1] WHEN 'opno' THEN id::regoperator::text WHEN 'collOid' THEN id::regcollation::text ELSE id::regprocedure::text END
    FROM regexp_matches(tree, ' :(funcid|aggfnoid|winfnoid|opno|collOid) ([0-9]+)', 'g') AS field, CAST(field[2] AS oid) AS id
    WHERE id NOT IN (SELECT castfunc FROM pg_cast WHERE castsource = casttarget)
    UNION ALL SELECT string_agg(field[1], ' $') FROM regexp_matches(tree, ' :paramkind 0 :paramid ([0-9]+)', 'g') AS field
    UNION ALL SELECT DISTINCT CASE t.typelem WHEN 0 THEN field[2] ELSE regexp_replace(field[2], '^( [^ ]+){16}', '') END
    FROM regexp_matches(tree, ' :consttype ([0-9]+) [^[}]*[[]([^]]*)', 'g') AS field
    JOIN pg_type t ON t.oid = field[1]::oid JOIN pg_type element ON element.oid = coalesce(nullif(t.typelem, 0), t.oid)
    WHERE field[1]::oid = ANY (inexact) AND element.typtype = 'b' AND element.oid <> 'tsquery'::regtype;
END;

-- Goes with digest_catalog.
CREATE OR REPLACE FUNCTION zoneproof.digest_meanings() RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    inexact constant oid[] := ARRAY(TABLE zoneproof.inexact_types);
BEGIN
    RETURN (SELECT json_object_agg(name, digest) FROM (
        SELECT name, md5(concat(string_agg(fact, ' ' ORDER BY fact COLLATE "C"))) FROM (
            SELECT format('stored form of the %s %s', type, identity), fact COLLATE "C"
            FROM zoneproof.users_trees t, pg_identify_object(classid, objid, 0), LATERAL (
                SELECT zoneproof.bindings(tree, inexact)
                UNION SELECT (pg_identify_object(refclassid, refobjid, refobjsubid)).identity FROM pg_depend d WHERE (d.classid, d.objid, deptype) = (t.classid, t.objid, 'n')) AS facts (fact)
            UNION ALL SELECT 'order of the foreign keys of ' || relid::regclass, place || item FROM zoneproof.constraint_triggers
            UNION ALL SELECT 'columns of the index ' || relid::regclass, place || name::text FROM zoneproof.columns_of_indexes
        ) AS facts (name, fact) GROUP BY name) AS digests (name, digest));
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.numbered_bodies, zoneproof.script_of_dropped_defaults, zoneproof.script_of_chosen_names, zoneproof.take_chosen_names,
    zoneproof.digest_meanings FROM PUBLIC;
