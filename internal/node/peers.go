package node

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"zoneproof/internal/config"
	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

// peerPatience is how long a silent peer delays a start. If that one is too old after all, its shard is still not migrated through it.
const peerPatience = 500 * time.Millisecond

// refuseOldPeers fails if another seat of the shard runs a release that this one does not run beside.
// It comes before the folder is opened, so that release can go on with it.
func refuseOldPeers(ctx context.Context, process *config.Process) error {
	t, _ := process.Topology.Current()
	if _, err := os.Stat(dataOf(process)); err != nil || process.Index >= len(t.Shards) {
		return nil // nothing was upgraded here
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	var refusals [topology.Zones]error
	var dials sync.WaitGroup
	for zone, seat := range t.Shards[process.Index].Seats {
		if topology.Zone(zone) == process.Zone {
			continue
		}
		dials.Go(func() {
			conn, err := process.Endpoint.Dial(ctx, seat.Address, t.NodeName(process.Index, topology.Zone(zone)), link.Queries)
			if err == nil {
				_ = conn.Close() // the handshake was the answer
			} else if errors.Is(err, link.ErrTooOld) {
				refusals[zone] = err
			}
		})
	}
	dials.Wait()
	return errors.Join(refusals[:]...)
}
