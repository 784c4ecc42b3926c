package damage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/postgres/relfile"
)

func TestNothingIsBuiltFromAStalePage(t *testing.T) {
	blank := func(s *shard, path string) { s.overwrite(path, relfile.PageBytes, make([]byte, relfile.PageBytes)) }
	cut := func(s *shard, path string) { require.NoError(s.t, os.Truncate(path, relfile.PageBytes)) }
	const swap = "CREATE TABLE fresh (LIKE cold INCLUDING ALL); INSERT INTO fresh TABLE cold; DROP TABLE cold; ALTER TABLE fresh RENAME TO cold"
	const byIndex = "SET enable_seqscan = off; SELECT count(*) FROM cold WHERE "
	for name, c := range map[string]struct {
		damage       func(*shard, string)
		build, count string
	}{
		"VACUUM FULL":        {blank, "VACUUM FULL cold", "SELECT count(*) FROM cold"},
		"ALTER TABLE":        {cut, "ALTER TABLE cold ALTER k TYPE bigint", "SELECT count(*) FROM cold"},
		"a copy":             {blank, swap, "SELECT count(*) FROM cold"},
		"CREATE INDEX":       {blank, "CREATE INDEX IF NOT EXISTS negated ON cold ((-k))", byIndex + "-k < 0"},
		"a concurrent build": {blank, "REINDEX INDEX CONCURRENTLY cold_pkey", byIndex + "k > 0"},
		"REINDEX SCHEMA":     {blank, "REINDEX SCHEMA public", byIndex + "k > 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t, dev.Options{})
			s.awaitScrubbed()
			s.lead(s.p)
			c.damage(s, s.evict(s.p, "cold"))
			s.must(c.build)
			for _, node := range s.seats() {
				s.awaitBeneath(node, c.count, coldRows)
			}
			s.requireMended()
		})
	}
}
