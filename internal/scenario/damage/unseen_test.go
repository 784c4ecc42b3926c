package damage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/postgres/relfile"
)

// expectWrong judges an answer that followed damage to P's disk, unless P gave way before the statement met that.
func (s *shard) expectWrong(entry, got, right, wrong string) (judged bool) {
	if p := s.Process(s.p.Name); got == right && (p.Role != "primary" || p.Why != "") {
		return false
	}
	var err error
	if got != right {
		err = fmt.Errorf("it gives %q", got)
	}
	knownbug.Limit(s.t, entry, err, fmt.Sprintf("gives %q", wrong))
	return true
}

func TestNoQueryReadsAStalePage(t *testing.T) {
	t.Parallel()
	devtest.Stage(t, func(t *testing.T) bool {
		s := startShard(t, dev.Options{})
		s.awaitScrubbed()
		s.lead(s.p)
		s.overwrite(s.evict(s.p, "cold"), 0, make([]byte, relfile.PageBytes))
		return s.expectWrong("query-reads-a-stale-page", s.must(countCold), coldRows, "774")
	})
}

func TestNoWriteSpreadsAPageThatDiffers(t *testing.T) {
	s := newShard(t, dev.Options{})
	s.awaitScrubbed()
	s.lead(s.p)
	s.cutCold(s.p)
	s.must("UPDATE cold SET k = k WHERE k = 1")
	require.Equal(t, coldRows, s.must(countCold))
	s.requireMended()
}

func TestNoWriteSpreadsAPageOfAnIndexThatDiffers(t *testing.T) {
	const lastLeaf = 4
	t.Parallel()
	devtest.Stage(t, func(t *testing.T) bool {
		s := startShard(t, dev.Options{})
		s.lead(s.p)
		s.dropLastRow(s.evict(s.p, "cold_pkey"), lastLeaf)
		s.must("INSERT INTO cold VALUES (1001) ON CONFLICT DO NOTHING")
		s.awaitReplay()
		return s.expectWrong("write-spreads-a-page-that-differs", s.beneath(s.a, "SET enable_seqscan = off; SELECT count(*) FROM cold WHERE k = 1000"), "1", "0")
	})
}
