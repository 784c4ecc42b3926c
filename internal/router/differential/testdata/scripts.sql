CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE TYPE tier AS ENUM ('gold', 'basic');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN cents AS int CHECK (VALUE > 0);
CREATE DOMAIN email AS citext CHECK (VALUE ~ '@');
CREATE DOMAIN code AS char(2);
CREATE DOMAIN tags AS text[];
CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof($1); END';
CREATE FUNCTION itself(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION tenant() RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant', true) $$;
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';

CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
	NEW.note = concat_ws(' ', current_user, current_setting('app.tenant', true), NEW.x);
	RETURN NEW;
END $$;
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
	PERFORM pg_notify('news', concat_ws(' ', TG_TABLE_NAME, TG_OP, OLD.k, NEW.k, NEW.j, NEW.x, current_user));
	RETURN NULL;
END $$;
CREATE TABLE fences (k int);
INSERT INTO fences SELECT generate_series(1, 30);
CREATE FUNCTION pass_over() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE FUNCTION object() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;
