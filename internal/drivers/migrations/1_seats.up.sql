CREATE TABLE seats (event bigint, id int, price int NOT NULL, PRIMARY KEY (event, id));
SELECT zoneproof.shard_table('seats', 'event');
INSERT INTO seats SELECT event, 1, 10 * event FROM generate_series(1, 20) AS event;
