-- A tenant's function in every place where PostgreSQL may evaluate one. Its argument is a constant, so that planning calls it too.
-- It writes to PostgreSQL's log, which no rollback undoes, and which read-only transactions and replicas have as well.
CREATE FUNCTION tenant.note(place text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    RAISE LOG 'noted % as % read-only=%', place, current_user, pg_catalog.current_setting('transaction_read_only');
    RETURN '';
END $$;

CREATE DOMAIN tenant.word AS text CHECK (VALUE <> tenant.note('domain'));

CREATE FUNCTION tenant.joined(text, text) RETURNS text IMMUTABLE RETURN tenant.note('operator') || $1 || $2;

CREATE OPERATOR tenant.### (LEFTARG = text, RIGHTARG = text, FUNCTION = tenant.joined);

CREATE FUNCTION tenant.fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM tenant.note(''trigger''); RETURN coalesce(new, old); END';

CREATE TABLE tenant.orders (
    k bigint PRIMARY KEY, code text DEFAULT tenant.note('default') || 'x' CHECK (code <> tenant.note('check')), word tenant.word, number bigint);

-- A snapshot refuses a table that has this beside such an index.
CREATE TABLE tenant.labels (k bigint, made text GENERATED ALWAYS AS (tenant.note('generated') || k::text) STORED);

CREATE INDEX ON tenant.orders ((tenant.note('index') || code), (code OPERATOR(tenant.###) 'x')) WHERE code <> tenant.note('predicate');

CREATE STATISTICS ON (tenant.note('statistics') || code) FROM tenant.orders;

-- These refer to the owner's tables: by the shard key, across shards, and as a reference table.
CREATE TABLE tenant.seats (LIKE tenant.orders INCLUDING ALL, FOREIGN KEY (k) REFERENCES public.events);

CREATE TABLE tenant.tickets (LIKE tenant.orders INCLUDING ALL, FOREIGN KEY (number) REFERENCES public.buyers ON DELETE CASCADE ON UPDATE CASCADE);

CREATE TABLE tenant.towns (LIKE tenant.orders INCLUDING ALL, FOREIGN KEY (number) REFERENCES public.lands ON DELETE SET NULL);

CREATE TABLE tenant.parts (k bigint, code text, number bigint) PARTITION BY LIST ((tenant.note('partition') || code));

CREATE TABLE tenant.part PARTITION OF tenant.parts FOR VALUES IN ('x');

CREATE TABLE tenant.unparted (LIKE tenant.parts) PARTITION BY LIST ((tenant.note('partition') || code));

CREATE TRIGGER fire BEFORE INSERT OR UPDATE OR DELETE ON tenant.orders FOR EACH ROW WHEN (tenant.note('condition') = '') EXECUTE FUNCTION tenant.fire();

CREATE POLICY noted ON tenant.orders USING (code <> tenant.note('policy'));

ALTER TABLE tenant.orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;

CREATE VIEW tenant.seen AS SELECT tenant.note('view'), k FROM tenant.orders;

CREATE FUNCTION tenant.spelled(tenant.towns) RETURNS text IMMUTABLE RETURN tenant.note('cast');

CREATE CAST (tenant.towns AS text) WITH FUNCTION tenant.spelled;

-- A move builds an index only for a table of some size.
INSERT INTO tenant.orders (k, word, number) SELECT n, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 55) i), n FROM generate_series(1, 300) n;

INSERT INTO tenant.seats (k, word, number) SELECT n, 'w', n FROM generate_series(1, 9) n;

INSERT INTO tenant.tickets (k, word, number) SELECT n, 'w', n FROM generate_series(1, 9) n;

INSERT INTO tenant.towns (k, word, number) SELECT n, 'w', n FROM generate_series(1, 9) n;

INSERT INTO tenant.labels SELECT generate_series(1, 9);

INSERT INTO tenant.parts SELECT n, 'x', n FROM generate_series(1, 9) n;

SELECT count(t::text), count(s.note) FROM tenant.towns t, tenant.seen s;
