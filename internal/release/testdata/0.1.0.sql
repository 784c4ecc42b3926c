-- The binary of release 0.1.0 runs these statements, one a line, on two shards.
CREATE TYPE state AS ENUM ('free', 'sold');
CREATE TABLE seats (event_id bigint, id bigserial, state state NOT NULL DEFAULT 'free', PRIMARY KEY (event_id, id));
CREATE TABLE buyers (name text PRIMARY KEY, profile jsonb);
CREATE TABLE carts (id uuid PRIMARY KEY, total numeric);
CREATE TABLE venues (id int PRIMARY KEY, plan text);
SELECT zoneproof.shard_table('seats', 'event_id');
SELECT zoneproof.shard_table('buyers', 'name');
SELECT zoneproof.shard_table('carts', 'id');
CREATE FUNCTION sell(event bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE seats SET state = 'sold' WHERE event_id = event; END $$;
INSERT INTO seats (event_id) SELECT n FROM generate_series(1, 20) n;
INSERT INTO buyers SELECT 'Zoë ' || n, '{"likes": [1, 2]}' FROM generate_series(1, 20) n;
INSERT INTO carts SELECT md5(n::text)::uuid, n / 3.0 FROM generate_series(1, 20) n;
INSERT INTO venues SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 1000) n;
ALTER TABLE seats ADD price int DEFAULT 9;
SELECT sell(7);
DELETE FROM seats WHERE event_id = 8;
UPDATE buyers SET profile = NULL WHERE name = 'Zoë 3';
