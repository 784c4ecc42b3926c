-- Tables that are hard to follow, beside those of the shop.
CREATE TABLE documents (owner int, name citext, body text, reads int, PRIMARY KEY (owner, name));
ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
CREATE TABLE drafts (LIKE documents INCLUDING ALL);
CREATE TABLE visits (who int NOT NULL, what json, spot point, at timestamptz, took interval, paid money, amount numeric, note text, code char(3), bits bit(3));
CREATE TABLE ranks (league int, place int, who text, PRIMARY KEY (league, place) DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE "Odd ""name""" ("a b" text NOT NULL, day date NOT NULL, t int, gone int, UNIQUE ("a b", day));
CREATE TABLE animals (id int PRIMARY KEY, legs int);
CREATE TABLE birds (wings int, PRIMARY KEY (id)) INHERITS (animals);
CREATE TABLE hashed (id int, state seat_state, PRIMARY KEY (id, state)) PARTITION BY HASH (state);
CREATE TABLE hashed_0 (state seat_state NOT NULL, id int NOT NULL);
ALTER TABLE hashed ATTACH PARTITION hashed_0 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE hashed_1 (state seat_state NOT NULL, id int NOT NULL);
ALTER TABLE hashed ATTACH PARTITION hashed_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE secrets (id int PRIMARY KEY, secret text);
CREATE POLICY none ON secrets USING (false);
CREATE TABLE notes (event_id bigint REFERENCES events, day date, PRIMARY KEY (event_id, day)) PARTITION BY RANGE (day);
CREATE TABLE all_notes PARTITION OF notes DEFAULT;

CREATE FUNCTION count_read() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.reads := NEW.reads + 1; RETURN NEW; END';
CREATE TRIGGER count_read BEFORE UPDATE ON documents FOR EACH ROW EXECUTE FUNCTION count_read();
CREATE TRIGGER unused BEFORE INSERT ON documents FOR EACH ROW EXECUTE FUNCTION count_read('$block$');
ALTER TABLE documents DISABLE TRIGGER unused;
COMMENT ON TRIGGER unused ON documents IS 'Off';
COMMENT ON CONSTRAINT seats_event_id_fkey ON seats IS 'Cascades';

INSERT INTO documents SELECT n, 'Näme', repeat(n || 'é', 5000), 0 FROM generate_series(1, 9) n;
INSERT INTO drafts TABLE documents;
INSERT INTO visits SELECT n % 4, '{"a":  1}', '(0.1,2)', '2026-03-04 05:06+07', '-1 day 2 s', 12.5, 1.0, E' "(a,\\b)"\t\n\u000b', 'x', '101' FROM generate_series(1, 20) n;
INSERT INTO visits (who, amount, note) VALUES (9, 1.0, ''), (9, 1.00, ''), (9, 1.00, NULL);
INSERT INTO ranks SELECT 1, n, n FROM generate_series(1, 21000) n;
INSERT INTO "Odd ""name""" VALUES (E'a\\"{,}', '2026-02-03', 1, 1), ('NULL', '2026-02-03', 2, 2);
INSERT INTO animals VALUES (1, 4), (2, -1);
INSERT INTO birds VALUES (1, 2, 2), (2, 2, 2);
ALTER TABLE animals ADD CHECK (legs >= 0) NOT VALID;
INSERT INTO hashed SELECT n, s FROM generate_series(1, 9) n, unnest(enum_range(NULL::seat_state)) s;
INSERT INTO secrets VALUES (1, 'a'), (2, 'b');
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
INSERT INTO notes VALUES (1, '2026-01-01');

ALTER TABLE drafts REPLICA IDENTITY FULL;
ALTER TABLE seats REPLICA IDENTITY FULL;
ALTER TABLE "Odd ""name""" REPLICA IDENTITY USING INDEX "Odd ""name""_a b_day_key";
