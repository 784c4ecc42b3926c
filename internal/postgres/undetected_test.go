package postgres_test

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// checkRows is content with the right answer, or with any sign of damage.
func (s *seat) checkRows(want string) error {
	s.t.Helper()
	results, err := s.session(postgres.Superuser).Exec(s.ctx, "SELECT count(*) FROM public.t").ReadAll()
	if err != nil || s.isDamaged() || string(results[0].Rows[0][0]) == want {
		return nil //nolint:nilerr // an error is no wrong answer
	}
	return fmt.Errorf("the table has %s rows, not %s, and the seat counts as well", results[0].Rows[0][0], want)
}

// No comparison of the seats comes between the damage and the query.
func TestDamageThatNoChecksumShowsNeverReachesAQuery(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(s *seat, table string, xid int){
		"a zeroed page":    func(s *seat, table string, _ int) { s.overwrite(table, 0, make([]byte, 8192)) },
		"a file cut short": func(s *seat, table string, _ int) { require.NoError(s.t, os.Truncate(table, 8192)) },
		"a lost commit": func(s *seat, _ string, xid int) {
			path := s.dataPath("pg_xact/0000")
			s.overwrite(path, int64(xid/4), []byte{s.read(path)[xid/4] &^ (3 << (xid % 4 * 2))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newShard(t, 0, quiet)
			table := p.dataPath(p.value("SELECT pg_relation_filepath('public.t')"))
			xid, err := strconv.Atoi(p.value("INSERT INTO public.t SELECT generate_series(1, 1000); SELECT pg_current_xact_id()"))
			require.NoError(t, err)
			require.NoError(t, p.server.Stop(p.ctx))
			harm(p, table, xid)
			require.Equal(t, postgres.Survey{Position: p.onDisk()}, p.survey(wal.Position{}))
			p.start()
			p.promote(3)
			knownbug.Expect(t, "bug-damage-that-no-checksum-shows", p.checkRows("1000"))
		})
	}
}
