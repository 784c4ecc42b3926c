package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
)

// Otherwise a row would be refused on one shard and not on another, and to drop the partition would remove other rows on each.
func TestAPartitionHasTheSameBoundsOnEveryShard(t *testing.T) {
	t.Parallel()
	w := startServers(t, 2).twins(t, "public")
	w.create(`CREATE TABLE marks (n bigint); INSERT INTO marks VALUES (100);
		CREATE FUNCTION mark() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT coalesce(max(n), 0) FROM marks';
		CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
		CREATE TABLE readings (k int, n bigint) PARTITION BY RANGE (n); CREATE TABLE loose (k int, n bigint);
		CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE TABLE moods (k int, mood mood) PARTITION BY LIST (mood)`, "readings", "loose", "moods")
	for _, bound := range []string{"mark()", "random(1, 1e15)", "extract(epoch FROM clock_timestamp()) * 1e6"} {
		for _, form := range []string{"CREATE TABLE part PARTITION OF readings", "ALTER TABLE readings ATTACH PARTITION loose"} {
			sql := fmt.Sprintf("%s FOR VALUES FROM (%s) TO (MAXVALUE)", form, bound)
			w.cluster.refused(sql, "DO $$ BEGIN "+sql+"; END $$", "SELECT run("+pgsql.Literal(sql)+")")
		}
	}
	w.each(lines(`
		CREATE TABLE low PARTITION OF readings FOR VALUES FROM (MINVALUE) TO (2 * 5)
		SELECT run('ALTER TABLE readings ATTACH PARTITION loose FOR VALUES FROM (10) TO (' || mark() || ')')
		CREATE TABLE calm PARTITION OF moods FOR VALUES IN ('calm', NULL)
		INSERT INTO readings SELECT g, g FROM generate_series(1, 30) g
		SELECT count(*) FROM low`)...)
}

// Shard 0 has made more objects than the other, as a view's refresh does.
func TestADefaultNamesOneObjectOnEveryShard(t *testing.T) {
	t.Parallel()
	c := startServers(t, 2).twins(t, "public").cluster
	c.must("CREATE MATERIALIZED VIEW spent AS SELECT 1")
	c.must("REFRESH MATERIALIZED VIEW spent")
	c.must("CREATE TABLE named (k int, object regclass, n int); SELECT zoneproof.shard_table('named', 'k')")
	number := c.must("SELECT 'named'::regclass::oid")[0][0]
	c.must("CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TYPE pair AS (a int, b regclass)")
	for _, sql := range lines(`
		ALTER TABLE named ALTER object SET DEFAULT '$N'
		ALTER TABLE named ALTER object SET DEFAULT $N
		ALTER TABLE named ALTER object SET DEFAULT $N::bigint
		ALTER TABLE named ALTER object SET DEFAULT ($N - 1 + 1)::regclass
		ALTER TABLE named ADD objects regclass[] DEFAULT '{$N}'
		ALTER TABLE named ADD pair pair DEFAULT '(1,$N)'
		ALTER TABLE named ADD CHECK (object <> '$N'::regclass)
		ALTER TABLE named ADD CHECK (object <> $N)
		ALTER TABLE named ADD CHECK (object <> '$N')
		ALTER TABLE named ADD CHECK (object <> ALL ('{$N}'))
		CREATE DOMAIN other AS regclass CHECK (VALUE <> $N)
		CREATE INDEX ON named (k) WHERE object = '$N'::regclass
		CREATE POLICY own ON named USING (object = $N::regclass)
		CREATE TRIGGER own BEFORE INSERT ON named FOR EACH ROW WHEN (NEW.object = '$N'::regclass) EXECUTE FUNCTION nothing()
		CREATE DOMAIN known AS regclass DEFAULT '$N'
		CREATE FUNCTION given(object regclass DEFAULT '$N') RETURNS text RETURN object
		CREATE FUNCTION known() RETURNS text RETURN '$N'::regclass
		ALTER TABLE named ADD made regclass GENERATED ALWAYS AS (CASE WHEN k > 0 THEN $N END) STORED
		ALTER TABLE named ADD made regclass GENERATED ALWAYS AS (k + $N) STORED
		ALTER TABLE named ADD made regclass GENERATED ALWAYS AS (k::bigint) STORED
		ALTER TABLE named ADD made regclass[] GENERATED ALWAYS AS (ARRAY[k]::regclass[]) STORED
		ALTER TABLE named ADD made bigint GENERATED ALWAYS AS (object) STORED
		ALTER TABLE named ADD made oid DEFAULT '$N'
		ALTER TABLE named ALTER object SET DEFAULT regclassin('$N')
		ALTER TABLE named ALTER object SET DEFAULT to_regclass('$N')
		ALTER TABLE named ALTER object SET DEFAULT $N::name::regclass
		ALTER TABLE named ALTER object TYPE regclass USING $N
		ALTER TABLE named ALTER n TYPE regclass
		ALTER TABLE named ALTER object TYPE bigint
		ALTER TABLE named ADD CHECK (tableoid <> $N)
		ALTER TABLE named ADD CHECK (object::bigint <> $N)
		ALTER TABLE named ADD CHECK (object::oid::text <> '$N')
		ALTER TABLE named ADD CHECK (pg_get_viewdef($N) IS NULL)
		CREATE INDEX ON named ((k::regclass))
		CREATE TABLE parted (k int) PARTITION BY LIST ((k::regclass))
		DO $$ BEGIN EXECUTE 'ALTER TABLE named ALTER object SET DEFAULT ' || $N; END $$`) {
		c.refused(strings.ReplaceAll(sql, "$N", number))
	}
	c.must(`ALTER TABLE named ALTER object SET DEFAULT 'named', ADD id serial, ADD who regrole DEFAULT current_user::text::regrole,
		ADD CHECK (object <> 0 AND object <> 'spent'::regclass AND id < 100000 AND tableoid >= 16384);
		CREATE DOMAIN relation AS regclass; CREATE DOMAIN language AS regconfig;
		CREATE TABLE texts (body text, own relation, owner oid, lang language, name varchar DEFAULT 'english',
			words tsvector GENERATED ALWAYS AS (to_tsvector(lang, body)) STORED, CHECK (own <> coalesce(owner, 0) AND name::regconfig IS NOT NULL));
		CREATE POLICY own ON texts USING (pg_has_role(owner, 'member') AND own IN (SELECT (SELECT oid::regclass FROM pg_class WHERE relname = name)));
		CREATE VIEW users_objects AS SELECT oid::regclass FROM pg_class WHERE oid >= 16384`)
	c.must(keysApart(c).Replace("INSERT INTO named (k) VALUES (KA), (KB)"))
	require.Equal(t, [][]string{{"named"}, {"named"}}, c.must("SELECT object::text FROM named"))
}

func TestCodeTakesNoNumberForAnObject(t *testing.T) {
	t.Parallel()
	c := startServers(t, 2).twins(t, "public").cluster
	c.must("CREATE MATERIALIZED VIEW spent AS SELECT 1")
	c.must("REFRESH MATERIALIZED VIEW spent")
	c.must("CREATE TABLE named (k int, n int, object regclass, name text); SELECT zoneproof.shard_table('named', 'k')")
	number := c.must("SELECT 'named'::regclass::oid")[0][0]
	c.must(strings.ReplaceAll(`CREATE FUNCTION numbered() RETURNS regclass RETURN $N;
		CREATE FUNCTION in_text() RETURNS regclass LANGUAGE sql AS $$ SELECT '$N'::regclass $$;
		CREATE FUNCTION returned() RETURNS regclass LANGUAGE plpgsql AS 'BEGIN RETURN $N; END';
		CREATE FUNCTION listed() RETURNS TABLE (n int, object regclass) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 1, $N::regclass; END';
		CREATE FUNCTION paired(OUT n int, OUT object regclass) LANGUAGE sql AS 'SELECT 1, $N';
		CREATE FUNCTION converted(int) RETURNS regclass LANGUAGE sql AS 'SELECT $1';
		CREATE FUNCTION counted() RETURNS int RETURN $N;
		CREATE FUNCTION spelled(object regclass) RETURNS text RETURN object;
		CREATE FUNCTION sound(name name, OUT n int, OUT object regclass) LANGUAGE sql AS 'SELECT $N, name::text::regclass';
		CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER fill BEFORE INSERT ON named FOR EACH ROW EXECUTE FUNCTION fill('named')`, "$N", number))
	insert := keysApart(c).Replace("INSERT INTO named (k, n, name) VALUES (KA, $N, 'named'), (KB, $N, 'named')")
	insert = strings.ReplaceAll(insert, "$N", number)
	fillBy := func(body string) {
		c.must(strings.ReplaceAll(`CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$
			DECLARE own regclass; id oid; whole int := $N; label name; found record; BEGIN `+body+"; RETURN NEW; END $$", "$N", number))
	}
	requireNamed := func(how string) {
		assert.Empty(t, c.do(request{sql: insert}).Code, how)
		assert.Equal(t, [][]string{{"named"}, {"named"}}, c.must("DELETE FROM named RETURNING object::text"), how)
	}

	for _, body := range lines(`
		NEW.object := $N
		NEW.object := '$N'
		NEW.object := NEW.n
		NEW.object := whole
		NEW.object := counted()
		NEW.object := numbered()
		NEW.object := in_text()
		NEW.object := returned()
		NEW.object := (paired()).object
		NEW.object := converted(NEW.n)
		NEW.object := ('{"n": $N}'::json ->> 'n')::int
		NEW.name := spelled($N)
		NEW.name := spelled(object => whole + 0)
		NEW.name := whole::regclass
		NEW.name := pg_get_userbyid(whole)
		NEW.name := format_type($N, NULL)
		own := $N; NEW.object := own
		id := whole; NEW.object := id
		SELECT $N INTO own; NEW.object := own
		SELECT $N INTO NEW.object
		SELECT $N AS n INTO found; NEW.object := found.n
		SELECT object INTO own FROM listed()
		FOR own IN SELECT $N LOOP NEW.object := own; END LOOP
		FOR i IN $N..$N LOOP NEW.object := i; END LOOP
		FOREACH own IN ARRAY ARRAY[$N] LOOP NEW.object := own; END LOOP
		DECLARE inner_one regclass := $N; BEGIN NEW.object := inner_one; END
		DECLARE same named.n%TYPE := $N; BEGIN NEW.object := same; END
		DECLARE same named.object%TYPE := $N; BEGIN NEW.object := same; END
		DECLARE many regclass[] := ARRAY[$N]; BEGIN NEW.object := many[1]; END
		DECLARE many int[] := ARRAY[$N]; BEGIN NEW.object := many[1]; END
		NEW := ROW(NEW.k, 1, $N, '')
		IF TG_RELID = $N THEN NEW.object := TG_RELID; END IF
		SELECT relname INTO NEW.name FROM pg_class WHERE oid = $N`) {
		fillBy(body)
		assert.Equal(t, "0A000", c.do(request{sql: insert}).Code, body)
	}
	c.must("DELETE FROM named")
	for _, body := range lines(`
		NEW.object := TG_RELID
		NEW.object := TG_ARGV[0]
		NEW.object := NEW.name::regclass; NEW.n := $N + whole
		NEW.object := format('%I.%I', TG_TABLE_SCHEMA, TG_TABLE_NAME)::regclass
		label := 'named'; NEW.object := coalesce(to_regclass(label), own)
		NEW.object := (sound('named')).object; NEW.name := spelled(TG_RELID)
		SELECT oid INTO id FROM pg_class WHERE relname = NEW.name AND oid >= 16384 AND relnamespace <> pg_my_temp_schema(); NEW.object := id
		SELECT $N AS n, tablename INTO found FROM pg_tables WHERE tablename = 'named'; NEW.object := found.tablename::regclass; found.n := found.n
		FOR found IN SELECT attrelid FROM pg_attribute WHERE attrelid = TG_RELID AND attnum = 1 LOOP NEW.object := found.attrelid; END LOOP
		PERFORM format_type(CASE WHEN typbasetype = 0 THEN atttypid ELSE typbasetype END, whole) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = TG_RELID; NEW.object := 'named'`) {
		fillBy(body)
		requireNamed(body)
	}

	t.Run("as digits in a row's text", func(t *testing.T) {
		var err error
		fillBy("NEW.object := to_regclass(NEW.name)")
		if c.do(request{sql: strings.ReplaceAll(insert, "'named'", "'"+number+"'")}).Code == "" {
			if names := c.must("SELECT DISTINCT object::text FROM named"); len(names) > 1 {
				err = fmt.Errorf("the rows name different objects: %s", names)
			}
		}
		knownbug.Expect(t, "stored-number-names-another-object", err, "different objects")
	})

	c.must("DELETE FROM named; DROP TRIGGER fill ON named; ALTER TABLE named ALTER object SET DEFAULT numbered()")
	c.refused(insert)
	c.must("ALTER TABLE named ALTER object SET DEFAULT 'named'")
	requireNamed("by default")
	for _, sql := range []string{"SELECT n::regclass FROM named", "UPDATE named SET object = n", "SELECT spelled(n) FROM named", "SELECT converted(n) FROM named"} {
		c.refused(sql)
	}
}
