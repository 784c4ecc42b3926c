package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/pulse"
)

// idleShard is a primary whose rounds pass at once.
type idleShard struct {
	rest
	vitals
	progress gate.Progress
}

func newIdleShard(t *testing.T) *idleShard {
	return &idleShard{rest: rest{clock: pulse.NewTicker(t.Context(), election.TickInterval)}}
}

func (s *idleShard) round() {
	s.progress.Begun, s.progress.Passed = s.progress.Begun+1, s.progress.Passed+1
}

func (s *idleShard) ticks(count uint64, whole bool) {
	for range count {
		s.tick(s.progress)
		if s.lead(&s.vitals, whole); s.quiet >= idleTicks {
			s.round()
		}
	}
}

func TestShardRestsThroughItsOwnChecks(t *testing.T) {
	s := newIdleShard(t)
	s.ticks(restAfterTicks-1, true)
	require.False(t, s.resting)
	for range 5 * idleTicks {
		s.ticks(1, true)
		require.True(t, s.resting)
	}
}

func TestRestEnds(t *testing.T) {
	for name, disturb := range map[string]func(*idleShard){
		"a request":         func(s *idleShard) { s.round(); s.ticks(1, true) },
		"a settled read":    func(s *idleShard) { s.progress.Asked++; s.ticks(1, true) },
		"a lagging replica": func(s *idleShard) { s.ticks(1, false) },
		"a stuck check": func(s *idleShard) {
			s.progress.Begun++
			s.ticks(2, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newIdleShard(t)
			s.ticks(restAfterTicks, true)
			require.True(t, s.resting)
			disturb(s)
			require.False(t, s.resting)
			s.ticks(restAfterTicks-1, true)
			require.False(t, s.resting, "it takes as long to begin again")
		})
	}
}
