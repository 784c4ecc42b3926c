package onsale

import (
	"context"
	"time"

	"zoneproof/internal/chans"
)

const progressInterval = 10 * time.Second

// Progress is how one machine's part of a sale is going.
type Progress struct {
	Elapsed time.Duration
	// Rate is the requests that lately ended each second, served or not.
	Rate float64
	// Waiting counts the requests that have arrived and not ended.
	Waiting int64
}

// reportProgress runs until ctx ends.
func (s *seller) reportProgress(ctx context.Context) {
	var before Progress
	for ended := int64(0); s.cfg.Progress != nil && chans.Sleep(ctx, progressInterval); {
		now, total := Progress{Elapsed: s.now(), Waiting: s.waiting.Load()}, s.logged.Load()
		now.Rate = float64(total-ended) / (now.Elapsed - before.Elapsed).Seconds()
		s.cfg.Progress(now)
		before, ended = now, total
	}
}
