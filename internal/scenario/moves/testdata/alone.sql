CREATE TABLE settings (name text PRIMARY KEY, id serial);
INSERT INTO settings VALUES ('open');
CREATE TABLE buyers (id serial PRIMARY KEY, mail text UNIQUE, venue int REFERENCES venues);
SELECT zoneproof.shard_table('buyers', 'id');
INSERT INTO buyers (mail, venue) SELECT 'mail ' || n, n FROM generate_series(1, 60) AS n;
CREATE SEQUENCE blocks INCREMENT 50;
CREATE DOMAIN stamp AS bigint CHECK (VALUE IS NULL OR VALUE = txid_current());
CREATE TABLE gifts (event int, buyer int REFERENCES buyers, block bigint DEFAULT nextval('blocks'), made stamp DEFAULT txid_current());
SELECT zoneproof.shard_table('gifts', 'event');
INSERT INTO gifts (event, buyer) SELECT n, 61 - n FROM generate_series(1, 60) AS n;
SELECT setval('blocks', 5007);
CREATE FUNCTION own_id() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN txid_current(); END';
CREATE FUNCTION next_setting() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('settings_id_seq') $$;
CREATE FUNCTION sold(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders WHERE event = $1';
CREATE FUNCTION log_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('blocks') WHERE false; INSERT INTO visits VALUES (NEW.event, 'bought'); RETURN NULL; END $$;
CREATE TRIGGER logged AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log_visit()
