package moves

import (
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/stop"
)

// oddDefinitions are what a dump's text doesn't carry. KEY stands for one of shard 1's.
const oddDefinitions = `CREATE EXTENSION seg;
	CREATE DOMAIN week AS int DEFAULT 7;
	CREATE DOMAIN span AS week;
	ALTER DOMAIN span DROP DEFAULT;
	CREATE TABLE odd (k int, id int, lasts span, form xml DEFAULT '<?xml version="1.0"?><a/>', CONSTRAINT older PRIMARY KEY (k, id));
	SELECT zoneproof.shard_table('odd', 'k');
	ALTER TABLE odd ADD CONSTRAINT newer UNIQUE (id, k);
	COMMENT ON CONSTRAINT newer ON odd IS 'between the two';
	CREATE TABLE chores (k int, z int, a int, FOREIGN KEY (k, z) REFERENCES odd ON DELETE CASCADE, FOREIGN KEY (k, a) REFERENCES odd);
	SELECT zoneproof.shard_table('chores', 'k');
	INSERT INTO odd VALUES (KEY, 1);
	INSERT INTO chores VALUES (KEY, 1, 1);
	CREATE TABLE fare (zone int, cents int, PRIMARY KEY (zone));
	SELECT zoneproof.reference_table('fare');
	INSERT INTO fare VALUES (1, 10), (2, 20);
	CREATE FUNCTION fare(zone int) RETURNS int STABLE RETURN (SELECT max(cents) FROM fare WHERE zone = $1 AND timestamptz '2020-01-01' + interval '1 day' IS NOT NULL);
	CREATE FUNCTION latter(OUT chosen int, a int, b int DEFAULT 5) IMMUTABLE BEGIN ATOMIC SELECT $2; END;
	CREATE TABLE months (k int, old int, kind varchar(9), UNIQUE (k, old),
		CONSTRAINT sound CHECK (old BETWEEN 1 AND 12 AND kind IN ('a', 'b'))) PARTITION BY LIST (old);
	SELECT zoneproof.shard_table('months', 'k');
	ALTER TABLE months RENAME old TO month;
	CREATE TABLE days (k int, month int, FOREIGN KEY (k, month) REFERENCES months (k, month));
	SELECT zoneproof.shard_table('days', 'k');
	CREATE TABLE february PARTITION OF months FOR VALUES IN (2);
	CREATE TABLE january PARTITION OF months FOR VALUES IN (1)`

// oddRows are what a row's text doesn't carry.
const oddRows = `CREATE TYPE letter AS ENUM (LETTERS);
	CREATE TABLE hashed (k int, letter letter, n int) PARTITION BY HASH (letter);
	SELECT zoneproof.shard_table('hashed', 'k');
	CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE hashed_1 (n int, letter letter, k int);
	SELECT zoneproof.shard_table('hashed_1', 'k');
	ALTER TABLE hashed ATTACH PARTITION hashed_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	INSERT INTO hashed SELECT KEY, unnest(ARRAY[LETTERS]::letter[]), 0;
	CREATE POLICY not_moves ON hashed USING (current_setting('application_name') <> 'zoneproof move');
	CREATE TYPE entry AS (about regclass, body xml);
	CREATE TABLE audit (k int, about oid, entry entry);
	COMMENT ON COLUMN audit.about IS 'The table. zoneproof: objects';
	INSERT INTO audit SELECT KEY, n, '(odd,<a/>)' FROM generate_series(16384, 22000) AS n WHERE n::regclass::text = n::text;
	CREATE FUNCTION rate(int) RETURNS int IMMUTABLE RETURN 1;
	CREATE TABLE filled (k int, form xml, n int, rate int GENERATED ALWAYS AS (rate(n)) STORED, band seg, near seg, bands seg[], terms tsquery, about oid, others oid[]);
	COMMENT ON COLUMN filled.about IS 'zoneproof: objects';
	COMMENT ON COLUMN filled.others IS 'zoneproof: objects';
	CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.about := tg_relid; RETURN new; END';
	CREATE TRIGGER sign BEFORE INSERT ON filled FOR EACH ROW EXECUTE FUNCTION sign();
	INSERT INTO filled (k, form, band, near, bands, terms, others) VALUES (KEY, '<?xml version="1.0"?><a/>', '1234567 .. <7654321', '1.3(+-)0.1', '{1234567}', plainto_tsquery('simple', 'a b c'),
		ARRAY['letter'::regtype::oid, NULL, 7, 4000000000, CURRENT_USER::regrole::oid]);
	CREATE OR REPLACE FUNCTION rate(int) RETURNS int IMMUTABLE RETURN 2`

func TestRowsAndDefinitionsMeanTheSameOnAnotherShard(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 2}).Steady()
	s := stageOn(t, c.Shared, 0)
	fill := strings.NewReplacer("KEY,", s.keysOn(1)[0]+",", "= KEY", "= "+s.keysOn(1)[0],
		"LETTERS", "'"+strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyz0123456789", ""), "','")+"'").Replace
	s.exec(fill(oddDefinitions))
	s.exec(fill(oddRows))
	stored := fill(`SELECT concat_ws(' ', form::text, rate, band, seg_lower(band), seg_upper(band), near, seg_lower(near), seg_upper(near), terms,
		about::regclass, (others::regtype[])[1:4], (others::regrole[])[5]) FROM filled WHERE k = KEY`)
	before := s.value("%s", stored)

	t.Log("shard_table keeps each value, or names the one that it can't")
	_, err := s.conn.Exec(t.Context(), "SELECT zoneproof.shard_table('filled', 'k')")
	require.ErrorContains(t, err, "a value of public.filled.bands differs")
	s.exec("UPDATE filled SET bands = '{1.50 .. 2}';\nSET quote_all_identifiers = on;\nSELECT zoneproof.shard_table('filled', 'k');\nRESET ALL")
	require.Equal(t, before, s.value("%s", stored))
	require.Equal(t, "2", s.value("%s", fill("UPDATE filled SET n = 0 WHERE k = KEY RETURNING rate")), "it must be generated again")
	s.exec(fill("UPDATE filled SET bands = '{1234567}' WHERE k = KEY"))

	s.exec("SELECT zoneproof.shard_table('audit', 'k')")

	t.Log("a router knows which parameter a body uses")
	s.exec(`CREATE FUNCTION of_latter(OUT found bigint, a int, b int) STABLE BEGIN ATOMIC SELECT count(*) FROM odd WHERE k = $2; END;
		CREATE FUNCTION chores(k int) RETURNS bigint STABLE RETURN (SELECT count(*) FROM chores WHERE k = $1)`)
	require.Equal(t, "1", s.value("SELECT of_latter(%s, %s)", s.keysOn(0)[0], s.keysOn(1)[0]))
	require.Equal(t, "1", s.value("SELECT chores(%s)", s.keysOn(1)[0]))

	t.Log("no copy of a reference table gets a rounded value")
	const unspellable = "INSERT INTO bands VALUES (ARRAY[seg_union('1.3(+-)0.1', '<5')])"
	s.exec("CREATE TABLE bands (bands seg[]);\n" + unspellable)
	s.requireState("22000", "SELECT zoneproof.reference_table('bands')")
	s.exec("UPDATE bands SET bands = '{1234567}';\nSELECT zoneproof.reference_table('bands');\nINSERT INTO bands VALUES ('{1 .. 2}'), (NULL)")
	s.requireState("22000", unspellable)
	require.Equal(t, "1234567", s.value("%s", fill("SELECT max(seg_lower(b.bands[1]))::int FROM bands b, filled WHERE k = KEY")))
	s.exec("DELETE FROM bands WHERE seg_lower(bands[1]) > 1")

	t.Log("a join names a constant that it can't copy")
	c.StartShard()
	require.ErrorContains(t, s.join(2), "stored form of the default value for public.odd.form")
	s.exec("ALTER TABLE odd ALTER form SET DEFAULT '<a/>'")
	dumping := stageOn(t, c.Shared, 1)
	dumping.exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT zoneproof.begin_dump()")
	s.exec("ALTER TABLE hashed ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY") // only now, or moves would wait for the dump
	require.NoError(t, s.join(2))

	t.Log("so does a move, which also follows rows that change partitions")
	isolate := fill("isolate('odd', KEY, 2, " + patient + ")")
	require.Contains(t, s.await(s.start("%s", isolate)).Why, "a value of public.filled.bands differs")
	s.exec("UPDATE filled SET bands = '{1.50 .. 2}'")
	before = s.value("%s", stored)
	s.exec(fill("DELETE FROM audit WHERE about::regclass::text !~ '^[0-9]' AND k = KEY")) // which later tables have taken
	copied := c.StopAt(stop.AfterCopy)
	moving := s.start("%s", isolate)
	release := copied()
	s.exec(fill("UPDATE hashed SET n = 1 WHERE k = KEY"))
	release()
	s.finish(moving)
	require.Equal(t, before, s.value("%s", stored))
	require.Equal(t, "t", s.value("%s", fill("SELECT bool_and(about::regclass::text ~ '^[0-9]') FROM audit WHERE k = KEY")), "what named no table must name none")
	require.Equal(t, "36 36", s.value("%s", fill("SELECT concat(count(*), ' ', sum(n)) FROM hashed WHERE k = KEY")))

	t.Log("a dump from before the join gets no row twice")
	_, err = dumping.conn.PgConn().CopyTo(t.Context(), io.Discard, "COPY chores TO STDOUT")
	require.Equal(t, "40001", pgsql.State(err), err)
	dumping.exec("ROLLBACK")

	t.Log("the added shard's definitions mean what shard 0's do")
	require.Equal(t, "t", s.value("%s", fill("INSERT INTO odd VALUES (KEY, 2) RETURNING lasts IS NULL")))
	require.Equal(t, "10 5", s.value("%s", fill("SELECT concat(fare(id), ' ', latter(id)) FROM odd WHERE id = 1 AND k = KEY")))
	var duplicate *pgconn.PgError
	_, err = s.conn.Exec(t.Context(), fill("INSERT INTO odd VALUES (KEY, 2)"))
	require.ErrorAs(t, err, &duplicate)
	require.Equal(t, "older", duplicate.ConstraintName)
	s.exec(fill(`DELETE FROM odd WHERE id = 1 AND k = KEY;
		CREATE TABLE may PARTITION OF months FOR VALUES IN (5);
		CREATE TABLE june (k int, month int, kind varchar(9), CONSTRAINT sound CHECK (month BETWEEN 1 AND 12 AND kind IN ('a', 'b')));
		SELECT zoneproof.shard_table('june', 'k');
		ALTER TABLE months ATTACH PARTITION june FOR VALUES IN (6)`))
	s.requireEverywhere(3, "SELECT conname FROM pg_constraint WHERE confrelid = 'public.january'::regclass")
}
