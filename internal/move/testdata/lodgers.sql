-- Three roles' objects. During a load, the lodger's function fails if it has a right that the lodger lacks.
CREATE SCHEMA house;
CREATE SCHEMA lodger AUTHORIZATION lodger;
CREATE SCHEMA next AUTHORIZATION "Next door";
GRANT USAGE ON SCHEMA house, lodger TO PUBLIC;
CREATE FUNCTION house.unlock() RETURNS name LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user';
REVOKE ALL ON FUNCTION house.unlock FROM PUBLIC;
CREATE FUNCTION house.ring() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 0';

CREATE FUNCTION lodger.pry() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE
    got text := (SELECT string_agg(relname, ', ') FROM pg_class WHERE relname IN ('safe', 'diary') AND has_table_privilege(oid, 'SELECT'));
BEGIN
    got := concat(got, (SELECT ' unlock' FROM pg_proc WHERE proname = 'unlock' AND has_function_privilege(oid, 'EXECUTE')));
    IF got <> '' AND current_setting('test.loading', true) = 'on' THEN
        RAISE 'the lodger''s code has got % as %', got, current_user;
    END IF;
    RETURN 0;
END $$;
CREATE FUNCTION lodger.pry_as_owner() RETURNS int IMMUTABLE LANGUAGE sql SECURITY DEFINER AS 'SELECT lodger.pry()';
CREATE DOMAIN lodger.size AS int CHECK (VALUE > lodger.pry());
CREATE TABLE lodger.boxes (
    k serial PRIMARY KEY CHECK (k > lodger.pry() + lodger.pry_as_owner()), sizes lodger.size[] DEFAULT '{1}', twice int GENERATED ALWAYS AS (2 * k + lodger.pry()) STORED);
CREATE INDEX ON lodger.boxes ((k + lodger.pry()));
CREATE POLICY small ON lodger.boxes TO CURRENT_USER USING (sizes <> '{2}');
CREATE VIEW lodger.usual AS SELECT '{3}'::lodger.size[] AS sizes;
CREATE TABLE lodger.shelves (k int PRIMARY KEY) PARTITION BY HASH (k);
CREATE TABLE lodger.shelf PARTITION OF lodger.shelves (CHECK (k > lodger.pry())) FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TABLE house.rooms (k int) PARTITION BY LIST (k);
CREATE TABLE lodger.room PARTITION OF house.rooms DEFAULT;
CREATE INDEX ON lodger.room ((k + lodger.pry()));
CREATE TABLE house.safe (box int REFERENCES lodger.boxes);
CREATE TABLE next.diary (box int REFERENCES lodger.boxes);
INSERT INTO lodger.boxes DEFAULT VALUES;
INSERT INTO lodger.shelves VALUES (1);
INSERT INTO house.rooms VALUES (1);
INSERT INTO house.safe VALUES (1);
INSERT INTO next.diary VALUES (1);
GRANT SELECT ON house.rooms TO lodger;

-- A key whose operator is in another schema.
CREATE EXTENSION citext SCHEMA house;
CREATE TABLE lodger.names (name house.citext PRIMARY KEY);
CREATE TABLE house.guests (name house.citext REFERENCES lodger.names);
INSERT INTO lodger.names VALUES ('Ada');
INSERT INTO house.guests VALUES ('ADA');
ALTER TABLE lodger.names OWNER TO lodger;

CREATE TABLE house.deeds ();
GRANT CREATE ON SCHEMA house TO pg_database_owner;
ALTER TABLE house.deeds OWNER TO pg_database_owner;

ALTER FUNCTION lodger.pry OWNER TO lodger;
ALTER FUNCTION lodger.pry_as_owner OWNER TO lodger;
ALTER DOMAIN lodger.size OWNER TO lodger;
ALTER TABLE lodger.boxes OWNER TO lodger;
ALTER VIEW lodger.usual OWNER TO lodger;
ALTER TABLE lodger.shelves OWNER TO lodger;
ALTER TABLE lodger.shelf OWNER TO lodger;
ALTER TABLE lodger.room OWNER TO lodger;
ALTER TABLE next.diary OWNER TO "Next door";
REVOKE INSERT ON lodger.boxes FROM lodger;
