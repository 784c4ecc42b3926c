\set ON_ERROR_STOP on
\getenv scratch SCRATCH
\cd :scratch

CREATE FUNCTION psql_expect(got text, want text) RETURNS void LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    ASSERT got ~ want, format('got %s, want %s', got, want);
END $$;

CREATE TYPE psql_state AS ENUM ('free', 'sold');
CREATE TABLE psql_seats (event bigint PRIMARY KEY, state psql_state NOT NULL DEFAULT 'free', note text CHECK (note <> ''));
SELECT zoneproof.shard_table('psql_seats', 'event');
CREATE INDEX ON psql_seats (state);
CREATE VIEW psql_free AS SELECT event FROM psql_seats WHERE state = 'free';
COMMENT ON TABLE psql_seats IS 'for sale';

\copy psql_seats (event, note) FROM stdin (FORMAT csv, HEADER)
event,note
1,"a, b"
2,
3,c
4,d
\.
\copy psql_seats TO seats.tsv
\copy (SELECT * FROM psql_seats WHERE state = 'free') TO seats.csv (FORMAT csv)
\set saved `sort seats.csv`
SELECT psql_expect(:'saved', '^1,free,"a, b"\n2,free,\n3,free,c\n4,free,d$');
TRUNCATE psql_seats;
\copy psql_seats FROM seats.tsv

\o described
\d+ psql_seats
\d+ psql_free
\dT+ psql_state
\sf psql_expect
\d
\dt+
\di+
\df+
\dn+
\du
\dp
\dx
\dconfig
\l+
\conninfo
\o
\set described `cat described`
SELECT psql_expect(:'described', 'state +\| psql_state .* "psql_seats_pkey" PRIMARY KEY.*"psql_seats_note_check".*View definition.*sold.*ASSERT.*for sale');

\set FETCH_COUNT 2
SELECT event FROM psql_free;
SELECT psql_expect(:'ROW_COUNT', '^4$');
\unset FETCH_COUNT
UPDATE psql_seats SET state = 'sold' WHERE event = $1 \parse sell
\startpipeline
\bind_named sell 1 \sendpipeline
\bind_named sell 2 \sendpipeline
\endpipeline

BEGIN;
EXECUTE sell(3);
\echo fail over
\prompt answer
\set ON_ERROR_STOP off
COMMIT;
\set ON_ERROR_STOP on
SELECT psql_expect(:'LAST_ERROR_SQLSTATE', '^40001$');
EXECUTE sell(4);
SELECT event FROM psql_free \gset
SELECT psql_expect(:'event', '^3$');
\echo passed
