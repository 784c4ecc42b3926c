package differential

import (
	"fmt"
	"strings"
	"testing"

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
	c.must("CREATE TABLE named (k int, object regclass); SELECT zoneproof.shard_table('named', 'k')")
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
		DO $$ BEGIN EXECUTE 'ALTER TABLE named ALTER object SET DEFAULT ' || $N; END $$`) {
		c.refused(strings.ReplaceAll(sql, "$N", number))
	}
	c.must(`ALTER TABLE named ALTER object SET DEFAULT 'named', ADD n serial, ADD who regrole DEFAULT current_user::text::regrole,
		ADD CHECK (object <> 0 AND object <> 'spent'::regclass AND n < 100000);
		CREATE VIEW users_objects AS SELECT oid::regclass FROM pg_class WHERE oid >= 16384`)
	c.must(keysApart(c).Replace("INSERT INTO named (k) VALUES (KA), (KB)"))
	require.Equal(t, [][]string{{"named"}, {"named"}}, c.must("SELECT object::text FROM named"))

	t.Run("by a function", func(t *testing.T) {
		var err error
		if c.do(request{sql: "CREATE FUNCTION numbered() RETURNS regclass RETURN " + number + "; ALTER TABLE named ALTER object SET DEFAULT numbered()"}).Code == "" &&
			c.do(request{sql: keysApart(c).Replace("INSERT INTO named (k) VALUES (KA), (KB)")}).Code == "" {
			if names := c.must("SELECT DISTINCT object::text FROM named"); len(names) > 1 {
				err = fmt.Errorf("the rows name different objects: %s", names)
			}
		}
		knownbug.Expect(t, "stored-number-names-another-object", err, "different objects")
	})
}
