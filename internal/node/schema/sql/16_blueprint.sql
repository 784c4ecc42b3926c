-- What shard 0 tells a shard that joins, beside a dump of its schema (rule 36). Each function gives a script of wire.Blueprint.
-- The new shard runs these with privilege, so they have only names and literals of built-in types.

CREATE OR REPLACE FUNCTION zoneproof.database_locale() RETURNS text STABLE
RETURN (SELECT (datlocprovider, datlocale, datcollate, datctype, datcollversion)::text FROM pg_database WHERE datname = current_database());

-- What the dump must leave out, since each shard makes its own.
CREATE OR REPLACE VIEW zoneproof.undumped (oids) AS
SELECT concat(tableoid, ' ', oid) FROM pg_event_trigger
UNION ALL SELECT concat(tableoid, ' ', oid) FROM pg_trigger WHERE tgfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = 'zoneproof'::regnamespace)
UNION ALL SELECT concat('pg_class'::regclass::oid, ' ', name::oid) FROM zoneproof.moving_indexes;

-- A dump makes indexes in the order of their names. That of their OIDs decides which constraint a duplicate is said to break.
CREATE OR REPLACE VIEW zoneproof.ranks_in_dump (oids, rank) AS
SELECT concat('pg_class'::regclass::oid, ' ', indexrelid), indexrelid::bigint FROM pg_index WHERE indexrelid >= 16384
UNION ALL SELECT concat(tableoid, ' ', oid), conindid::bigint FROM pg_constraint WHERE oid >= 16384 AND contype IN ('p', 'u', 'x');

CREATE OR REPLACE FUNCTION zoneproof.script_of_site() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN concat(
        (SELECT format('SELECT zoneproof.clear_site(%L, %s, %s);', zoneproof.database_locale(), version - 1, zoneproof.shard_count()) FROM zoneproof.ddl),
        CASE WHEN to_regnamespace('public') IS NULL THEN 'DROP SCHEMA public;' END,
        (SELECT string_agg(format('%s ROLE %I %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sBYPASSRLS CONNECTION LIMIT %s PASSWORD %L %s;',
            CASE WHEN rolname IN ('zoneproof_operator', 'zoneproof_consumer') THEN 'ALTER' ELSE 'CREATE' END, rolname,
            CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END, CASE WHEN NOT rolcreatedb THEN 'NO' END,
            CASE WHEN NOT rolcanlogin THEN 'NO' END, CASE WHEN NOT rolbypassrls THEN 'NO' END, rolconnlimit, rolpassword,
            'VALID UNTIL ' || quote_literal(rolvaliduntil)), '' ORDER BY oid)
        FROM pg_authid WHERE oid >= 16384),
        -- A grantor must have been made an administrator first.
        (WITH RECURSIVE granted AS (
            SELECT m.*, 0 AS depth FROM pg_auth_members m WHERE grantor = CURRENT_USER::regrole
            UNION SELECT m.*, depth + 1 FROM pg_auth_members m JOIN granted g ON (m.roleid, m.grantor) = (g.roleid, g.member)
            WHERE g.admin_option AND depth < (SELECT count(*) FROM pg_auth_members))
        SELECT string_agg(format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET %s GRANTED BY %s;',
            roleid::regrole, member::regrole, admin_option::text, inherit_option::text, set_option::text, grantor::regrole), '' ORDER BY depth, oid)
        FROM (SELECT DISTINCT ON (oid) * FROM granted WHERE oid >= 16384 ORDER BY oid, depth) AS each),
        (SELECT string_agg(format('INSERT INTO pg_db_role_setting SELECT %s, %L::regrole, %L FROM pg_database WHERE datname = current_database();',
            CASE setdatabase WHEN 0 THEN '0' ELSE 'oid' END, setrole::regrole, setconfig), '')
        FROM pg_db_role_setting WHERE setrole <> CURRENT_USER::regrole),
        (SELECT string_agg(format('INSERT INTO zoneproof.stored_settings VALUES (%L::regrole, %L, %L);', role::regrole, in_database, config), '')
        FROM zoneproof.stored_settings),
        (SELECT string_agg(format('INSERT INTO zoneproof.role_limits VALUES (%L::regrole, %L, %L);', role::regrole, connections, valid_until), '')
        FROM zoneproof.role_limits));
END $$;

-- Release 0.4.0 calls this in its place. After a rollback, that founds the new shard with its own revision, so the script first migrates it.
CREATE OR REPLACE FUNCTION zoneproof.script_of_roles() RETURNS text STABLE
RETURN concat((SELECT format('DO %L; COMMIT; BEGIN; SELECT zoneproof.require_unjoined();',
    format('BEGIN IF (SELECT max(number) FROM zoneproof.revisions) < %s THEN EXECUTE %L; END IF; END', revision, script)) FROM zoneproof.last_migration), zoneproof.script_of_site());

-- PostgreSQL records no dependency on a predefined role.
CREATE OR REPLACE VIEW zoneproof.owned AS
SELECT classid, objid, refobjid FROM pg_shdepend WHERE deptype = 'o' AND classid <> 'pg_default_acl'::regclass
UNION ALL SELECT * FROM (
    SELECT tableoid, oid, relowner FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
    UNION ALL SELECT tableoid, oid, proowner FROM pg_proc
    UNION ALL SELECT tableoid, oid, nspowner FROM pg_namespace
    UNION ALL SELECT tableoid, oid, typowner FROM pg_type WHERE typtype IN ('d', 'e', 'r') OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')
) AS objects (classid, objid, owner) WHERE owner IN (SELECT oid FROM pg_authid WHERE starts_with(rolname, 'pg_'));

CREATE OR REPLACE FUNCTION zoneproof.script_of_grants(kind text, name text, acl aclitem[]) RETURNS text STABLE
RETURN (SELECT string_agg(format('SET ROLE %s; GRANT %s ON %s %I TO %s %s; RESET ROLE;', grantor::regrole, privilege_type, kind, name,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), '') FROM aclexplode(acl));

CREATE OR REPLACE FUNCTION zoneproof.script_of_owners() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN concat(
        (SELECT string_agg(CASE type WHEN 'extension' THEN format('SELECT zoneproof.give_extension(%L, %L);', identity, refobjid::regrole)
            ELSE format('ALTER %s %s OWNER TO %s;', replace(type, ' object', ''), identity, refobjid::regrole) END, '' ORDER BY type = 'sequence') -- which may follow its table
        FROM zoneproof.owned, pg_identify_object(classid, objid, 0) WHERE schema IS DISTINCT FROM 'zoneproof'),
        'REASSIGN OWNED BY zoneproof_builder TO pg_database_owner; DROP OWNED BY zoneproof_builder; DROP ROLE zoneproof_builder;',
        (SELECT format('ALTER DATABASE %I OWNER TO %s;', datname, datdba::regrole) FROM pg_database WHERE datname = current_database()),
        (SELECT format('REVOKE ALL ON DATABASE %I FROM PUBLIC, %s;%s', datname, datdba::regrole, zoneproof.script_of_grants('DATABASE', datname, datacl))
        FROM pg_database WHERE datname = current_database() AND datacl IS NOT NULL),
        (SELECT string_agg(zoneproof.script_of_grants('PARAMETER', parname, paracl), '') FROM pg_parameter_acl));
END $$;

-- A dump lacks those on roles and on the database, and on what it makes only along with something else, such as a partition's trigger.
CREATE OR REPLACE VIEW zoneproof.comments AS
SELECT classoid, objoid, objsubid, description FROM pg_description
WHERE objoid >= 16384 AND (classoid, objoid) NOT IN (
    SELECT classid, objid FROM pg_depend WHERE deptype = 'e' UNION ALL SELECT 'pg_class'::regclass, name FROM zoneproof.moving_indexes)
UNION ALL SELECT classoid, objoid, 0, description FROM pg_shdescription;

CREATE OR REPLACE FUNCTION zoneproof.replace_comments(comments json) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM pg_description WHERE (classoid, objoid) IN (SELECT classoid, objoid FROM zoneproof.comments);
    DELETE FROM pg_shdescription;
    WITH given AS (
        SELECT objid, classid, objsubid, description, relisshared
        FROM json_to_recordset(comments) AS (type text, object_names text[], object_args text[], description text),
            -- That function takes any relation's column, but only under this name.
            pg_get_object_address(CASE WHEN type LIKE '% column' THEN 'table column' ELSE type END, object_names, object_args) JOIN pg_class ON oid = classid),
    shared AS (INSERT INTO pg_shdescription SELECT objid, classid, description FROM given WHERE relisshared)
    INSERT INTO pg_description SELECT objid, classid, objsubid, description FROM given WHERE NOT relisshared;
END $$;

CREATE OR REPLACE FUNCTION zoneproof.script_of_places() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN concat('DELETE FROM zoneproof.role_names; DELETE FROM zoneproof.logins;', (SELECT string_agg(line, '') FROM (
        SELECT format('INSERT INTO zoneproof.role_names VALUES (%L::regrole, %L, %L, %L);', role::regrole, name, since, until) FROM zoneproof.role_names
        UNION ALL SELECT format('INSERT INTO zoneproof.logins VALUES (%L::regrole, %L, %L);', role::regrole, digest, since) FROM zoneproof.logins
        UNION ALL SELECT format('SELECT zoneproof.learn_map(%L);', zoneproof.read_map())
        UNION ALL SELECT format('UPDATE zoneproof.block_ddl SET digest = %L;', digest) FROM zoneproof.block_ddl
        UNION ALL SELECT format('SELECT zoneproof.define_constant(''last_placement'', %L::bigint);', zoneproof.last_placement())
        UNION ALL SELECT format('INSERT INTO zoneproof.placements (relid, key, copied) VALUES (%L::regclass, zoneproof.column_number(%1$L, %L), %L);',
            relid::regclass, attname, copied) FROM zoneproof.placements LEFT JOIN pg_attribute ON (attrelid, attnum) = (relid, key)
        UNION ALL SELECT format('INSERT INTO zoneproof.global_indexes SELECT * FROM jsonb_populate_record(NULL::zoneproof.global_indexes,'
            ' jsonb_build_object(''relid'', %L::regclass::oid, ''attnum'', coalesce(zoneproof.column_number(%1$L, %L), 0)) || %L);',
            relid::regclass, attname, to_jsonb(i) - '{relid,attnum,leaves}'::text[])
        FROM zoneproof.global_indexes i LEFT JOIN pg_attribute a ON (attrelid, a.attnum) = (relid, i.attnum)
        UNION ALL SELECT format('INSERT INTO zoneproof.uniques SELECT %s, %L::regclass, columns, predicate, %s, false, index FROM zoneproof.spanning_indexes(%2$L::regclass) WHERE index = %4$L::regclass;',
            id, relid::regclass, anchor, indexes[1]::regclass) FROM zoneproof.unique_indexes
        UNION ALL SELECT format('INSERT INTO zoneproof.spanning_keys SELECT %s, (SELECT oid FROM pg_constraint WHERE conrelid = %L::regclass AND conname = %L);',
            id, conrelid::regclass, conname) FROM zoneproof.spanning_keys LEFT JOIN pg_constraint ON oid = conid
        UNION ALL SELECT format('SELECT zoneproof.take_part(%L, %s, %s, %s);', relid::regclass, start, increment,
            zoneproof.shard_count() - zoneproof.is_author()::integer) FROM zoneproof.interleaved
    ) AS lines (line)), 'SELECT zoneproof.finish_site();',
    (SELECT format('SELECT zoneproof.replace_comments(%L);', json_agg(each)) FROM (
        SELECT address.*, description FROM zoneproof.comments, pg_identify_object_as_address(classoid, objoid, objsubid) AS address) AS each));
END $$;

-- A digest of each listing of the catalog, and of the rest. It leaves out deparsed SQL, since PostgreSQL
-- prints some expressions differently once it has read them back, such as IN on a varchar. In its place
-- stand the users' operators and functions that each object is bound to. Those are for release 0.3.0, which doesn't call digest_meanings.
CREATE OR REPLACE FUNCTION zoneproof.digest_catalog() RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    whole constant jsonb := (SELECT document FROM zoneproof.catalog);
BEGIN
    RETURN (SELECT json_object_agg(name, digest) FROM (
        SELECT concat(key, ' ' || (item ->> 'schema') || '.' || (item ->> 'name')), md5(string_agg(facts, '' ORDER BY facts COLLATE "C"))
        FROM jsonb_each(whole), jsonb_path_query(value, '$[*]') AS item, regexp_replace(item::text, '"(sql|definition)": "([^"\\]|\\.)*"', '', 'g') AS facts
        GROUP BY 1
        UNION ALL SELECT format('operators or functions of the %s %s', caller.type, caller.identity),
            md5(string_agg(DISTINCT called.identity COLLATE "C", ' ' ORDER BY called.identity COLLATE "C"))
        FROM pg_depend, pg_identify_object(classid, objid, 0) AS caller, pg_identify_object(refclassid, refobjid, 0) AS called
        WHERE refclassid IN ('pg_operator'::regclass, 'pg_proc'::regclass) AND deptype = 'n' AND called.schema <> 'zoneproof'
            AND classid = ANY ('{pg_attrdef, pg_class, pg_constraint, pg_policy, pg_proc, pg_rewrite, pg_trigger, pg_type}'::regclass[])
        GROUP BY 1) AS digests (name, digest));
END $$;

REVOKE EXECUTE ON FUNCTION zoneproof.script_of_roles, zoneproof.script_of_site, zoneproof.script_of_owners, zoneproof.script_of_places, zoneproof.replace_comments, zoneproof.digest_catalog FROM PUBLIC;
