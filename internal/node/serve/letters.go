package serve

import (
	"context"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
)

const staleWordsAdvice = "an earlier upgrade changed which letters text search knows, so searches may miss older rows: " +
	"compute any stored tsvector again, and then end this notice with SELECT zoneproof.use_all_alphabets()"

// letters is what schema.MayHaveStaleWords said of one version of the catalog, in one run of PostgreSQL.
type letters struct {
	run     context.Context
	version uint64
	stale   bool
}

// pollLetters has shard 0's primary speak for the cluster, since all shards were changed alike.
func (s *Server) pollLetters(d *duty.Duty) error {
	if s.config.Shard != 0 || d.Primary == nil || !s.migrated(d) {
		return nil
	}
	now := letters{run: d.Postgres, version: s.version.Load()}
	if known := s.letters.Load(); known != nil && known.run == now.run && (!known.stale || known.version == now.version) {
		return nil
	}
	var err error
	if now.stale, err = withOwn(s.own, d, schema.MayHaveStaleWords); err == nil {
		s.letters.Store(&now)
	}
	return err
}

func (s *Server) hasStaleWords(d *duty.Duty) bool {
	known := s.letters.Load()
	return known != nil && known.stale && known.run == d.Postgres && d.Primary != nil
}
