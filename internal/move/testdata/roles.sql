-- What a cluster's owner adds to the shop: roles, owners, grants, and names that need quoting.
CREATE ROLE staff;
CREATE ROLE clerk LOGIN PASSWORD 'it''s secret' IN ROLE staff;
CREATE ROLE "Odd $$ 'one'" NOINHERIT CREATEROLE;
CREATE ROLE accountant;
COMMENT ON ROLE staff IS 'Everyone''s role';
GRANT staff TO "Odd $$ 'one'" WITH ADMIN OPTION, SET false;
GRANT zoneproof_consumer TO clerk;
GRANT accountant TO CURRENT_USER;
REVOKE CONNECT ON DATABASE zoneproof FROM PUBLIC;
GRANT CONNECT ON DATABASE zoneproof TO staff;

GRANT SELECT, UPDATE (state) ON seats TO staff;
GRANT INSERT ON venues TO clerk WITH GRANT OPTION;
GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO staff;
REVOKE EXECUTE ON FUNCTION price_of FROM PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO staff;
ALTER TABLE seats ENABLE ROW LEVEL SECURITY;
CREATE POLICY first ON seats TO staff, CURRENT_USER USING (event_id = 1);

ALTER SCHEMA billing OWNER TO accountant;
ALTER TABLE billing."Payments" OWNER TO accountant;
ALTER TABLE billing.early OWNER TO accountant;
GRANT SELECT ON billing.early TO CURRENT_USER, staff;
GRANT CREATE ON SCHEMA public TO accountant;
ALTER TABLE gates OWNER TO accountant;
ALTER TYPE seat_state OWNER TO accountant;
ALTER FUNCTION sell OWNER TO accountant;
REVOKE CREATE ON SCHEMA public FROM accountant;
ALTER DEFAULT PRIVILEGES FOR ROLE accountant REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;

CREATE TABLE "two
lines" ("it's" text PRIMARY KEY);
SELECT zoneproof.shard_table(E'"two\nlines"', 'it''s');
INSERT INTO "two
lines" VALUES ('a'), ('b'), ('c'), ('d');
CREATE FUNCTION seats_of(event bigint) RETURNS bigint LANGUAGE sql SET zoneproof.keeps_to_shard = on
AS 'SELECT count(*) FROM public.seats WHERE event_id = event';
