package damage

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/wal"
)

// Every zone loses power. P's disk loses WAL that it had called durable, and keeps the
// page of a DELETE from there. P still has the longest log, so only it can win.
func TestWinnerWhosePagesMayBeAheadOnlyHandsOver(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.lead(s.p)
	epoch := s.Primary(0).Epoch
	s.Kill(s.a.Name, s.b.Name)
	s.beneath(s.p, "SELECT pg_switch_wal()")
	kept, err := wal.ParseLSN(s.beneath(s.p, "SELECT pg_logical_emit_message(false, 'test', 'only on P', true)"))
	require.NoError(t, err)
	s.leaveOpen(s.p, "DELETE FROM cold WHERE k <= 100")
	s.evict(s.p, "cold")
	s.Kill(s.p.Name)
	at := int(kept % wal.SegmentBytes)
	s.overwrite(dataPath(s.p, "pg_wal/"+wal.SegmentName(epoch, kept)), at, make([]byte, wal.SegmentBytes-at))
	logPath := s.p.Log
	before, err := os.ReadFile(logPath)
	require.NoError(t, err)

	s.LoseMark(s.p.Name, s.a.Name, s.b.Name)
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	s.must("INSERT INTO notes VALUES ('after')")
	require.Equal(t, coldRows, s.must(readCold))
	s.requireMended()

	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	doubted, _, copied := strings.Cut(string(log[len(before):]), "starting to copy")
	require.True(t, copied)
	require.Contains(t, doubted, "elected")
	require.NotRegexp(t, "role changed.*primary", doubted)
}
