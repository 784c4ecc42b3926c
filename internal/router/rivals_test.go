package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/admin"
	"zoneproof/internal/topology"
)

func TestARouterAmongEquallySlowOnesAsksOnlyOne(t *testing.T) {
	const own, quick = 20 * time.Millisecond, time.Millisecond
	var routers []topology.Process
	for i := range 30 {
		routers = append(routers, topology.Process{Zone: topology.Zone(i % topology.Zones)})
	}
	for name, c := range map[string]struct {
		lags      [topology.Zones]time.Duration
		want      time.Duration
		questions int64
	}{
		"all are slow":   {[...]time.Duration{0, own, own}, own, 1},
		"they are quick": {[...]time.Duration{own, quick, 2 * quick}, 2 * quick, 1 + 2*sampled},
		"a zone is lost": {[...]time.Duration{own, quick, 0}, 0, 1 + 2*sampled},
		"none is ready":  {[...]time.Duration{own, 0, 0}, 0, 1 + 2*sampled},
	} {
		var questions atomic.Int64
		drawn := drawRivals(routers, 0, func(_ context.Context, p topology.Process) admin.Fitness {
			questions.Add(1)
			return admin.Fitness{Lag: c.lags[p.Zone]}
		})
		require.Equal(t, c.want, drawn.askAgain(t.Context(), own).Lag, name)
		require.Equal(t, c.questions, questions.Load(), name)
	}
	require.Zero(t, drawRivals(routers[:1], 0, nil).askAgain(t.Context(), own), "it has no rival")
}
