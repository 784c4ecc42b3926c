package control

import (
	"context"

	"zoneproof/internal/control/decide"
	"zoneproof/internal/topology"
)

// spreadKey holds whether seats are to be evened out. Without etcd's memory, those that are moving end their moves, and no more begin.
const spreadKey = "spread"

func spread(ctx context.Context, l *Leader, wanted bool) (any, error) {
	l.versions.mu.Lock()
	defer l.versions.mu.Unlock()
	return l.fleet.Topology(), l.setSpreading(ctx, wanted)
}

// setSpreading needs versions.mu, so that the end of one spreading cannot undo the command for the next.
func (l *Leader) setSpreading(ctx context.Context, wanted bool) error {
	err := l.Save(ctx, spreadKey, wanted)
	if err == nil {
		l.spreading.Store(wanted)
	}
	return err
}

// spreadSeats is part of a Publish.
func (l *Leader) spreadSeats(ctx context.Context, world decide.World, next *topology.Topology) (step decide.Spreading, err error) {
	if l.spreading.Load() {
		if step = world.Spread(next, l.options.Pace); step.Even {
			l.Process.Log.Info("the seats are spread")
			err = l.setSpreading(ctx, false)
		}
	}
	return step, err
}
