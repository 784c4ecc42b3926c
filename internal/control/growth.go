package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"zoneproof/internal/config"
	"zoneproof/internal/control/api"
	"zoneproof/internal/host"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// seatPrefix begins the key of the files of an added shard's node, which no instance has on its disk.
const seatPrefix = "seats/"

func addShard(ctx context.Context, l *Leader, request api.AddShard) (any, error) {
	job, err := l.anyJob(ctx)
	switch {
	case err != nil:
		return nil, err
	case job != "":
		return nil, errors.New("a shard can be added only once every process runs this release: finish the upgrade")
	}
	if t := l.fleet.Topology(); t.Added > 0 && request.Shard == len(t.Shards)-1 {
		return t, l.resupply(ctx, t, request)
	}
	if err := checkHosts(host.AskAll(ctx, l.Process.Endpoint, l.fleet.Topology().Machines), request.Shard); err != nil {
		return nil, err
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

func checkHosts(hosts map[string]*host.Status, shard int) error {
	for _, machine := range slices.Sorted(maps.Keys(hosts)) {
		if status := hosts[machine]; status != nil && status.CannotGrow() {
			return fmt.Errorf("the host of machine %s runs release 0.2.0, which could not start an added shard: install this release on every host", machine)
		} else if status != nil && shard == 1 && !status.GrowsFromOne {
			return fmt.Errorf("the host of machine %s runs a release that knows no second shard for a cluster of one: install this release on every host", machine)
		}
	}
	return nil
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
		if m := seen.Topology.Machine(node.Machine); m == nil || !silent && !m.Retiring && !l.spreading.Load() || !l.needsEtcdFor(seen.Topology, node) {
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

// resupply replaces the files that etcd has lost of a listed shard that has not joined. Such a shard has no rows, and it gets charters only if it is not known to have had a primary.
func (l *Leader) resupply(ctx context.Context, t *topology.Topology, request api.AddShard) error {
	joined, err := l.fleet.CountShards(ctx, 0, wire.ReadMap{})
	if err != nil || request.Shard < joined {
		return err
	}
	l.versions.mu.Lock()
	defer l.versions.mu.Unlock()
	for zone, files := range request.Files {
		if l.fleet.Shard(request.Shard).Epoch != 0 {
			delete(files, config.CharterFile)
		}
		var kept map[string][]byte
		key := seatPrefix + t.NodeName(request.Shard, topology.Zone(zone))
		_, err := l.Load(ctx, key, &kept)
		if err == nil && len(kept) == 0 || errors.Is(err, errDamaged) {
			err = l.Save(ctx, key, files)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
