-- Every shard has a copy of the venues, so any table can refer to them and join them.
CREATE TABLE venues (id bigint PRIMARY KEY, name text NOT NULL, updated_at timestamptz NOT NULL DEFAULT now());
SELECT zoneproof.reference_table('venues');

CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL, updated_at timestamptz NOT NULL DEFAULT now());
SELECT zoneproof.shard_table('users', 'id');

-- All the rest is sharded by the event, so a sale stays on one shard.
CREATE TABLE events (id bigint PRIMARY KEY, venue bigint NOT NULL REFERENCES venues, cents int NOT NULL);
SELECT zoneproof.shard_table('events', 'id');

CREATE TABLE seats (
    event bigint REFERENCES events,
    id int,
    sold boolean NOT NULL DEFAULT false,
    updated_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (event, id)
);
SELECT zoneproof.shard_table('seats', 'event');

-- The buyer names the order, and that unique key is what makes a sale safe to repeat.
-- The buyer's own row is on another shard, so no foreign key can refer to it.
CREATE TABLE orders (
    event bigint,
    id text,
    buyer bigint NOT NULL,
    seat int,
    updated_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (event, id),
    FOREIGN KEY (event, seat) REFERENCES seats
);
SELECT zoneproof.shard_table('orders', 'event');

-- The global index finds the shards that have a buyer's orders, and the other finds them there.
SELECT zoneproof.global_index('orders', 'buyer');
CREATE INDEX ON orders (buyer);

CREATE TABLE payments (
    event bigint,
    order_id text,
    cents int NOT NULL,
    paid_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (event, order_id),
    FOREIGN KEY (event, order_id) REFERENCES orders
);
SELECT zoneproof.shard_table('payments', 'event');

CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated_at = now();
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE UPDATE ON venues FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch();
