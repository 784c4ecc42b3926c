package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"

	"zoneproof/internal/config"
	"zoneproof/internal/control/api"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

// seatPrefix begins the key of the files of an added shard's node, which no instance has on its disk.
const seatPrefix = "seats/"

func addShard(ctx context.Context, l *Leader, request api.AddShard) (any, error) {
	job, err := l.anyJob(ctx)
	switch {
	case err != nil:
		return nil, err
	case job != "" || l.fleet.Mixed():
		return nil, errors.New("a shard can be added only once every process runs this release: finish the upgrade")
	}
	seen := l.survey(ctx)
	return l.Publish(ctx, func(next *topology.Topology) error {
		if len(next.Shards) != request.Shard {
			return fmt.Errorf("shard %d is not the next: the topology has %d", request.Shard, len(next.Shards))
		}
		err := seen.AddShard(next)
		for zone := topology.Zone(0); err == nil && zone < topology.Zones; zone++ {
			err = l.Save(ctx, seatPrefix+next.NodeName(request.Shard, zone), request.Files[zone])
		}
		return err
	})
}

// needsEtcdFor reports whether only that can have a node's credentials. A reissue writes an added node's to the disk too.
func (p *Plane) needsEtcdFor(t *topology.Topology, node topology.Process) bool {
	if node.Kind != topology.NodeKind || node.Index < len(t.Founders()) {
		return false
	}
	_, absent := os.Stat(provision.SeatCredentials(p.Process.Config, node.Name))
	return absent != nil
}

// findKeyless looks only at the nodes that may have to move.
func (l *Leader) findKeyless(ctx context.Context, seen *survey) (map[string]bool, error) {
	keyless := map[string]bool{}
	for _, node := range seen.Topology.Processes() {
		_, silent := seen.silence[node.Machine]
		if m := seen.Topology.Machine(node.Machine); m == nil || !silent && !m.Retiring || !l.needsEtcdFor(seen.Topology, node) {
			continue
		}
		found, err := l.Load(ctx, seatPrefix+node.Name, new(map[string][]byte))
		if err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
		keyless[node.Name] = !found
	}
	return keyless, nil
}

// filesOfAdded gives the charter only once, and only to a seat that has never moved. Emptied disks could otherwise found the shard anew (rule 11).
func (l *Leader) filesOfAdded(ctx context.Context, node topology.Process) (files map[string][]byte, _ error) {
	l.versions.mu.Lock()
	defer l.versions.mu.Unlock()
	if found, err := l.Load(ctx, seatPrefix+node.Name, &files); !found || err != nil {
		return nil, errors.Join(fmt.Errorf("etcd has no credentials for %s: zoneproof reissue", node.Name), err)
	}
	kept := maps.Clone(files)
	delete(kept, config.CharterFile)
	if err := l.Save(ctx, seatPrefix+node.Name, kept); err != nil || l.fleet.Topology().Shards[node.Index].Seats[node.Zone].Incarnation > 1 {
		return kept, err
	}
	return files, nil
}
