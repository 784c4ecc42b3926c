package onsale

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestProgressGivesTheRateSinceTheLastReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 5*progressInterval/2)
		defer stop()
		s := &seller{sale: Sale{Start: time.Now()}}
		s.logged.Store(500)
		var got []Progress
		s.cfg.Progress = func(p Progress) {
			got = append(got, p)
			s.logged.Add(100)
			s.waiting.Add(7)
		}
		s.reportProgress(ctx)
		assert.Equal(t, []Progress{{10 * time.Second, 50, 0}, {20 * time.Second, 10, 7}}, got)
	})
}
