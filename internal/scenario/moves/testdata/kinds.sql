CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TYPE pair AS (words text, numbers int[]);
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE countries (code text PRIMARY KEY);
SELECT zoneproof.reference_table('countries');
INSERT INTO countries VALUES ('nl');

CREATE TABLE events (
    event int PRIMARY KEY, gone int, number bigint GENERATED ALWAYS AS IDENTITY, twice int GENERATED ALWAYS AS (2 * event) STORED,
    country text REFERENCES countries, made timestamptz DEFAULT now() CHECK (made <= now()),
    t text, f8 float8, f4 real, n numeric, b bytea, j json, jb jsonb, i interval, d date, cash money, x xml, bounds int[], r tstzmultirange,
    m mood, p pair, ps pair[], pos positive, relation regclass, bits varbit, padded char(5), shape polygon);
SELECT zoneproof.shard_table('events', 'event');
ALTER TABLE events DROP gone;
INSERT INTO events (event, country, t, f8, f4, n, b, j, jb, i, d, cash, x, bounds, r, m, p, ps, pos, relation, bits, padded, shape)
SELECT e, 'nl', (ARRAY['', 'NULL', E' "q" \\ (a,b) {c}\n\t☃ ', NULL])[1 + e % 4], (ARRAY[0.1::float8 + 0.2::float8, '-0', 'NaN', '5e-324'])[1 + e % 4], 1.1,
    '1.500', '\x00ff5c22', '{"b": 1,  "b": 2}', '{"a": [1.0, null]}', '-1 year 2 days -00:00:00.000001', '0044-03-15 BC', '1.23', 'a<b/>', '[-1:0]={1,NULL}',
    '{[2020-01-01,infinity)}', 'glad', '("",{})', '{"(,)",NULL}', 1, 'countries', '0101', 'a', '((0,0.1),(1,1),(2,0))'
FROM generate_series(1, 60) AS e;
ALTER TABLE events ADD later text DEFAULT 'old';

CREATE TABLE seats (event int REFERENCES events ON DELETE CASCADE, seat int, buyer text, PRIMARY KEY (event, seat) DEFERRABLE) PARTITION BY RANGE (seat);
SELECT zoneproof.shard_table('seats', 'event');
CREATE TABLE front PARTITION OF seats FOR VALUES FROM (0) TO (10);
CREATE TABLE back PARTITION OF seats DEFAULT;
SELECT zoneproof.global_index('seats', 'buyer');
INSERT INTO seats SELECT e, s, CASE WHEN s < 3 THEN concat('buyer ', e, '/', s) END FROM generate_series(1, 60) AS e, generate_series(1, 140) AS s;

CREATE SCHEMA "Odd one";
CREATE TABLE "Odd one"."No key" ("The key" varchar(9), t text);
SELECT zoneproof.shard_table('"Odd one"."No key"', 'The key');
CREATE TABLE heir (more int) INHERITS ("Odd one"."No key");
INSERT INTO "Odd one"."No key" SELECT concat('it''s ', e % 20), 'twin' FROM generate_series(1, 60) AS e;
INSERT INTO heir SELECT concat('it''s ', e), repeat(md5(e::text), 20000), e FROM generate_series(1, 8) AS e;

CREATE TABLE tenants (tenant uuid PRIMARY KEY, secret text);
SELECT zoneproof.shard_table('tenants', 'tenant');
INSERT INTO tenants SELECT md5(e::text)::uuid, e FROM generate_series(1, 60) AS e;
ALTER TABLE tenants ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE ROLE keeper;
GRANT keeper TO CURRENT_USER;
GRANT CREATE ON SCHEMA public TO keeper;
ALTER TABLE tenants OWNER TO keeper;

CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END';
CREATE TRIGGER refuse BEFORE INSERT OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION refuse();
