package moves

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

func TestRowsThatAMoveChangesOrStopsAt(t *testing.T) {
	t.Parallel()
	c := devtest.Share(t, dev.Options{Shards: 2, Routers: 1})
	s := stageOn(t, c, 0)
	keys := s.keysOn(0)
	// Each value that is stored out of line takes an OID, so that no later object has the same one on both shards.
	s.exec(`CREATE TABLE ballast (k int, body text STORAGE EXTERNAL);
		SELECT zoneproof.shard_table('ballast', 'k');
		INSERT INTO ballast SELECT %s, repeat('x', 3000) FROM generate_series(1, 2000);
		TRUNCATE ballast`, s.keysOn(1)[0])

	// fill makes the table odd, whose rows have a key of shard 0 that no other subtest uses. It returns what moves them.
	fill := func(t *testing.T, script string) (s *stage, move func() error) {
		s, key := stageOn(t, c, 0), keys[0]
		keys = keys[1:]
		s.exec("DROP TABLE IF EXISTS odd;\n" + strings.ReplaceAll(script, "KEY", key) + ";\nSELECT zoneproof.shard_table('odd', 'k')")
		return s, func() error {
			if status := s.await(s.start("isolate('odd', %s, 1, %s)", key, patient)); !status.Complete() {
				return errors.New(status.Why)
			}
			return nil
		}
	}

	const unknown = "run COMMENT ON COLUMN public.odd.n IS"
	for meaning, kept := range devtest.InOrder(map[string]string{"numbers": "n::bigint = twin", "objects": "n::regclass = 'public.odd'::regclass"}) {
		const numbers = `CREATE TABLE odd (k int, n oid, twin bigint) PARTITION BY LIST (twin);
			CREATE TABLE odd_all PARTITION OF odd DEFAULT;
			INSERT INTO odd SELECT KEY, n, n FROM generate_series(16384, 30000) AS n WHERE n::regclass::text = 'odd'`
		declare := "COMMENT ON COLUMN public.odd.n IS 'zoneproof: " + meaning + "'"
		query := "SELECT " + kept + " FROM public.odd"
		t.Run("a move of an oid column with "+meaning, func(t *testing.T) {
			s, move := fill(t, numbers)
			require.ErrorContains(t, move(), unknown)
			require.Equal(t, []string{"t"}, s.beneath(query))
			s.exec("%s", declare)
			require.NoError(t, move())
			require.Equal(t, []string{"t"}, s.beneath(query))
		})
		t.Run("shard_table of an oid column with "+meaning, func(t *testing.T) {
			const shard = "SELECT zoneproof.shard_table('odd', 'k')"
			s := stageOn(t, c, 0)
			s.exec("DROP TABLE IF EXISTS odd;\n%s", strings.ReplaceAll(numbers, "KEY", s.keysOn(1)[0]))
			_, err := s.conn.Exec(t.Context(), shard)
			require.ErrorContains(t, err, unknown)
			s.exec("%s;\n%s", declare, shard)
			require.Equal(t, []string{"t"}, s.beneath(query))
		})
	}

	for name, nested := range devtest.InOrder(map[string]struct{ create, value string }{
		"an oid in a row":   {"CREATE TYPE held AS (about oid)", "ROW('odd'::regclass)"},
		"an oid in a range": {"CREATE TYPE held AS RANGE (subtype = oid)", "held('odd'::regclass, NULL)"},
	}) {
		t.Run(name, func(t *testing.T) {
			const why, shard = "column held of public.odd has an oid inside a row or a range", "SELECT zoneproof.shard_table('odd', 'k')"
			s := stageOn(t, c, 0)
			insert := fmt.Sprintf("INSERT INTO odd VALUES (%s, %s)", keys[0], nested.value)
			s.exec("DROP TABLE IF EXISTS odd;\n%s;\nCREATE TABLE odd (k int, held held);\n%s", nested.create, insert)
			refused := func(sql string) {
				_, err := s.conn.Exec(t.Context(), sql)
				require.ErrorContains(t, err, why)
			}
			refused(shard)
			s.exec("DELETE FROM odd;\n%s;\n%s", shard, insert)
			refused(fmt.Sprintf("SELECT zoneproof.isolate('odd', %s, 1, %s)", keys[0], patient))
			s.exec("DROP TABLE odd;\nDROP TYPE held")
		})
	}

	t.Run("partitions of several owners by an enum's hash", func(t *testing.T) {
		labels := "'" + strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyz0123456789", ""), "','") + "'"
		s, move := fill(t, `CREATE TYPE letter AS ENUM (`+labels+`);
			CREATE TABLE odd (k int, letter letter) PARTITION BY HASH (letter);
			CREATE TABLE odd_0 PARTITION OF odd FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE odd_1 PARTITION OF odd FOR VALUES WITH (MODULUS 2, REMAINDER 1);
			INSERT INTO odd SELECT KEY, unnest(enum_range(NULL::letter))`)
		s.exec("CREATE ROLE other;\nGRANT other TO CURRENT_USER;\nGRANT CREATE ON SCHEMA public TO other;\nALTER TABLE odd_1 OWNER TO other")
		before := s.rows()
		err := move()
		require.Equal(t, before, s.rows())
		knownbug.Expect(t, "move-stops-at-an-enums-hash", err, "violates partition constraint")
	})

	s.exec("CREATE EXTENSION seg;\nCREATE TYPE reading AS (band seg)")
	for name, gap := range devtest.InOrder(map[string]struct{ kind, value string }{
		"a seg in an array":      {"seg[]", "{1234567}"},
		"a seg in a row":         {"reading", "(1234567)"},
		"a seg with a tolerance": {"seg", "80000(+-)0.96"},
	}) {
		t.Run(name, func(t *testing.T) {
			s, move := fill(t, "CREATE TABLE odd (k int, band "+gap.kind+");\nINSERT INTO odd VALUES (KEY)")
			s.exec("UPDATE odd SET band = '%s'", gap.value)
			knownbug.Expect(t, "move-rounds-seg-values", move(), "a value of public.odd.band differs")
		})
	}
}
