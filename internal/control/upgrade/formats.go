package upgrade

import (
	"errors"
	"slices"

	"zoneproof/internal/health"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// This file keeps a cluster from going back to release 0.2.0 once that could not serve it.

const outgrown = "rows have moved, a shard was added, or a constraint has spanned shards"

// heedFormats notes what the earlier images can run, and checks a rollback against that.
func (s *State) heedFormats(last *State, v view) error {
	switch {
	case last != nil && last.Before == s.Before:
		s.Moved = last.Moved || v.areLater(s.Before) // an earlier release's control plane may have begun it
	case slices.ContainsFunc(v.Machines, func(m topology.Machine) bool { return m.Image != s.Before[m.Zone] }):
		s.Moved = v.areLater(s.Before) // etcd has lost its beginning, and what runs now proves nothing
	default:
		s.Moved = hasOutgrown(v.cluster) || runsLaterRelease(v.cluster)
	}
	return s.checkRollback(v.cluster)
}

// areLater says that each zone's image is known to be later than release 0.2.0. A host that names any image's release is later itself.
func (v view) areLater(images [topology.Zones]string) (later bool) {
	for name, status := range v.hosts {
		if status == nil {
			continue
		}
		wanted := images[v.Machine(name).Zone]
		later = slices.ContainsFunc(status.Images, func(image host.Image) bool {
			return image.Release != "" && (wanted == "" || image.Name == wanted && image.Release != "0.2.0")
		})
		if !later {
			break
		}
	}
	return later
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
