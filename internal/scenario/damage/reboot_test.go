package damage

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// B is away, and the other two reboot in turn as the primary, with WAL that only they have. The second's disk has also lost
// WAL, and kept the page of a DELETE from there. Each is killed again before it has read its data.
func TestShardTakesWritesWhileItsRebootedPrimaryReadsItsData(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.lead(s.p)
	s.Kill(s.b.Name)
	notes := 0
	write := func() {
		notes++
		s.must(fmt.Sprintf("INSERT INTO notes VALUES ('%d')", notes))
	}
	for _, losesWAL := range []bool{false, true} {
		s.await("the survivors have pledged", func() bool {
			var told strings.Builder
			status, err := s.operator().Status(t.Context())
			return err == nil && status.WriteTable(&told, false) == nil && strings.Contains(told.String(), "needs no vouch")
		})
		primary := s.Primary(0)
		s.beneath(primary, "SELECT pg_switch_wal()")
		write()
		_, liftRelay := s.StopAllAt(stop.AfterSegment)
		kept, err := wal.ParseLSN(s.beneath(primary, "SELECT pg_logical_emit_message(false, 'test', repeat('x', 1200000), true)"))
		require.NoError(t, err)
		if losesWAL {
			s.leaveOpen(primary, "DELETE FROM cold WHERE k <= 100")
		}
		ballast := filepath.Join(filepath.Dir(s.evict(primary, "cold")), "999999999")
		s.Kill(primary.Name)
		liftRelay()
		if at := int(kept % wal.SegmentBytes); losesWAL {
			s.overwrite(dataPath(primary, "pg_wal/"+wal.SegmentName(primary.Epoch, kept)), at, make([]byte, wal.SegmentBytes-at))
		}
		require.NoError(t, os.WriteFile(ballast, nil, 0o666))
		require.NoError(t, os.Truncate(ballast, 256<<20))
		before, err := os.ReadFile(primary.Log)
		require.NoError(t, err)

		next, lift := s.StopAllAt(stop.BeforeInspection)
		s.Reboot(primary.Name)
		next()
		write()
		s.Start(s.Kill(primary.Name)...)
		release := next()
		write()
		require.NoError(t, os.Truncate(ballast, 0))
		lift()
		release()

		s.awaitBeneath(primary, "SELECT count(DISTINCT note) FROM notes", fmt.Sprint(notes))
		s.awaitBeneath(primary, readCold, coldRows)
		log, err := os.ReadFile(primary.Log)
		require.NoError(t, err)
		require.Equal(t, losesWAL, strings.Contains(string(log[len(before):]), "starting to copy"))
	}
}
