-- Each release ran this on two shards, and then its own dump wrote written-by-RELEASE.sql.
CREATE TYPE kind AS ENUM ('a', 'b', 'c', 'd', 'e', 'f');
CREATE TABLE hashed (k bigint, kind kind) PARTITION BY HASH (kind);
CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 3, REMAINDER 0);
CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 3, REMAINDER 1);
CREATE TABLE hashed_2 PARTITION OF hashed FOR VALUES WITH (MODULUS 3, REMAINDER 2);
SELECT zoneproof.shard_table('hashed', 'k');
INSERT INTO hashed VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e'), (6, 'f');

CREATE TABLE sales (k bigint, id bigserial, note text);
SELECT zoneproof.shard_table('sales', 'k');
CREATE TABLE taxed (k bigint, tax int);
SELECT zoneproof.shard_table('taxed', 'k');
CREATE TABLE sales_2026 (PRIMARY KEY (k, note)) INHERITS (sales);
CREATE TABLE taxed_sales () INHERITS (sales, taxed);
INSERT INTO sales_2026 VALUES (1, 1, 'one'), (2, 2, E'two;\n');
INSERT INTO taxed_sales VALUES (3, 3, 'three', 20), (4, 4, 'four', 5);
