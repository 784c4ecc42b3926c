-- Counters: rows that are there from the start, and are only ever updated.
CREATE TABLE accounts (k bigint PRIMARY KEY, v bigint NOT NULL, writer bigint NOT NULL, balance bigint NOT NULL);
CREATE TABLE guards (LIKE accounts INCLUDING ALL);
CREATE TABLE guarded (LIKE accounts INCLUDING ALL);
CREATE TABLE pots (LIKE accounts INCLUDING ALL);
CREATE TABLE wallets (LIKE accounts INCLUDING ALL);
CREATE TABLE tills (LIKE accounts INCLUDING ALL);
CREATE TABLE rates (LIKE accounts INCLUDING ALL);
CREATE TABLE posters (LIKE accounts INCLUDING ALL);
CREATE TABLE archive (LIKE accounts INCLUDING ALL);
CREATE TABLE crates (LIKE accounts INCLUDING ALL, content text);
-- Wide rows fill a page soon, after which PostgreSQL gives their old places out again.
CREATE TABLE jobs (LIKE accounts INCLUDING ALL, note text DEFAULT repeat('x', 400));
CREATE TABLE forms (LIKE accounts INCLUDING ALL);
ALTER TABLE forms ALTER writer SET DEFAULT 0;

-- Receipts: rows that are only ever inserted.
CREATE TABLE receipts (LIKE accounts, number bigserial);
CREATE TABLE parcels (LIKE accounts);
CREATE INDEX ON parcels (writer);
CREATE TABLE events (LIKE accounts, venue bigint);

-- The history doesn't account for the rows of the rest.
CREATE TABLE claims (k bigint PRIMARY KEY);
CREATE TABLE holdings (k bigint, account bigint);
CREATE TABLE markers (k bigint, id bigint);
CREATE TABLE orders (k bigserial PRIMARY KEY);
CREATE TABLE turnstile (k bigint);
CREATE TABLE venues (id bigint PRIMARY KEY);
CREATE TABLE loads (k bigint, writer bigint, n bigint CHECK (n >= 0), content text);
CREATE TABLE pledges (k bigint, writer bigint, seconds float8, broken boolean);
CREATE SEQUENCE tickets;

CREATE FUNCTION touch(account bigint, who bigint) RETURNS SETOF accounts LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY UPDATE accounts SET v = v + 1, writer = who WHERE k = account RETURNING *;
END $$;

CREATE FUNCTION touch_or_ignore(wallet bigint, who bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE wallets SET v = v + 1, writer = who WHERE k = wallet;
EXCEPTION WHEN read_only_sql_transaction THEN
    NULL;
END $$;

CREATE FUNCTION ticket(number bigint DEFAULT nextval('tickets')) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT number';

CREATE FUNCTION redeem() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO receipts VALUES (NEW.k, 0, NEW.writer, 0);
    PERFORM pg_sleep(NEW.seconds);
    IF NEW.broken THEN
        RAISE 'the pledge is broken';
    END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER redeem AFTER INSERT ON pledges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION redeem();
