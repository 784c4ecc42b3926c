-- A shop's schema and rows, for a single PostgreSQL.
CREATE EXTENSION citext;
CREATE SCHEMA billing;
CREATE TYPE seat_state AS ENUM ('free', 'held', 'sold');
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
CREATE SEQUENCE billing.invoice_numbers START 1000 INCREMENT 10;

CREATE TABLE venues (id serial PRIMARY KEY, name citext UNIQUE NOT NULL, plan jsonb);
CREATE TABLE gates (venue_id int REFERENCES venues, name text, PRIMARY KEY (venue_id, name));
CREATE TABLE events (id bigint PRIMARY KEY, title text NOT NULL, starts timestamptz, tags text[]);
CREATE TABLE seats (
    event_id bigint REFERENCES events ON DELETE CASCADE,
    id int,
    state seat_state NOT NULL DEFAULT 'free',
    price cents,
    tax bigint GENERATED ALWAYS AS (price / 5) STORED,
    PRIMARY KEY (event_id, id));
CREATE TABLE orders (
    id bigint GENERATED ALWAYS AS IDENTITY,
    event_id bigint,
    seat_id int,
    note text CHECK (note <> ''),
    receipt bytea,
    PRIMARY KEY (event_id, id),
    UNIQUE (event_id, seat_id),
    FOREIGN KEY (event_id, seat_id) REFERENCES seats);
CREATE TABLE billing."Payments" (id bigserial, customer uuid NOT NULL, paid date, amount float8) PARTITION BY RANGE (paid);
CREATE TABLE billing.early PARTITION OF billing."Payments" FOR VALUES FROM (MINVALUE) TO ('2026-01-01');
CREATE TABLE billing.late PARTITION OF billing."Payments" DEFAULT;
CREATE TABLE nothing ();
CREATE INDEX ON seats (state) WHERE state <> 'sold';
CREATE INDEX ON events USING gin (tags);
CREATE INDEX ON billing."Payments" (customer);
COMMENT ON TABLE seats IS 'One row for each seat;
of each event';

CREATE VIEW free_seats AS SELECT event_id, count(*) FROM seats WHERE state = 'free' GROUP BY event_id;
CREATE FUNCTION price_of(event bigint, seat int) RETURNS bigint STABLE
BEGIN ATOMIC
    SELECT price FROM seats WHERE event_id = event AND id = seat;
END;
CREATE FUNCTION sell() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    -- These lines end as statements do;
    UPDATE public.seats SET state = 'sold' WHERE event_id = NEW.event_id AND id = NEW.seat_id;
    RETURN NEW;
END $$;
CREATE TRIGGER sell AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION sell();

INSERT INTO venues (name, plan) VALUES ('Aréna', '{"rows": [1, 2]}'), ('\.', NULL);
INSERT INTO gates VALUES (1, E'north\n\\.\n'), (2, '');
INSERT INTO events SELECT e, 'Event ' || e, '2026-05-01 20:00+02'::timestamptz + e * interval '1 day', ARRAY['a b', NULL]
FROM generate_series(1, 40) e;
INSERT INTO seats (event_id, id, price) SELECT e, s, 100 * s FROM generate_series(1, 40) e, generate_series(1, 500) s;
INSERT INTO orders (event_id, seat_id, note, receipt)
SELECT event_id, id, E'tab\t"quote"\r\n', sha256(id::text::bytea) FROM seats WHERE id % 7 = 0;
INSERT INTO billing."Payments" (customer, paid, amount)
SELECT md5(n::text)::uuid, date '2025-12-01' + n, n / 3.0 FROM generate_series(1, 90) n;
SELECT nextval('billing.invoice_numbers'), nextval('billing.invoice_numbers');
