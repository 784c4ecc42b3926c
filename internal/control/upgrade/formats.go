package upgrade

import (
	"errors"
	"slices"

	"zoneproof/internal/health"
	"zoneproof/internal/wire"
)

// This file keeps a cluster from going back to release 0.2.0 once that could not serve it.

const outgrown = "rows have moved, a shard was added, or a constraint has spanned shards"

// heedFormats notes what the earlier images can run, and checks a rollback against that.
func (s *State) heedFormats(last *State, cluster *health.Cluster) error {
	s.Moved = hasOutgrown(cluster) || runsLaterRelease(cluster)
	if last != nil && last.Before == s.Before {
		s.Moved = last.Moved
	}
	return s.checkRollback(cluster)
}

func (s *State) checkRollback(cluster *health.Cluster) error {
	if s.Rollback && hasOutgrown(cluster) && !s.Moved {
		return errors.New("since the upgrade began " + outgrown + ", and release 0.2.0 cannot run such a shard: " +
			"if the earlier image is of a later release, go back with --image")
	}
	return nil
}

func hasOutgrown(cluster *health.Cluster) bool {
	return cluster != nil && (cluster.Added > 0 || slices.ContainsFunc(cluster.Shards, func(shard health.Shard) bool {
		return shard.Tenure > 0 || slices.ContainsFunc(shard.Seats[:], func(seat health.Seat) bool { return seat.LaterFormat })
	}))
}

// runsLaterRelease goes by the libraries' versions, which release 0.2.0 doesn't report.
func runsLaterRelease(cluster *health.Cluster) bool {
	return cluster != nil && !slices.ContainsFunc(cluster.Shards, func(shard health.Shard) bool {
		return slices.ContainsFunc(shard.Seats[:], func(seat health.Seat) bool { return seat.Libraries == wire.Libraries{} })
	})
}
