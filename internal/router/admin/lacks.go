package admin

import (
	"context"
	"sync"

	"zoneproof/internal/health"
	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// findLacks says of each seat that waits for a vouch which moved rows that would lose (rule 35).
func findLacks(ctx context.Context, f Fleet, cluster *health.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i := range cluster.Shards {
		shard := &cluster.Shards[i]
		for zone := range topology.Zone(topology.Zones) {
			seat := &shard.Seats[zone]
			if shard.Tenure > 0 && seat.Position != (wal.Position{}) && (health.Evidence{Shard: shard, Seat: seat}).Waits() {
				asking.Go(func() { seat.Lacks = lackOf(ctx, f, i, zone) })
			}
		}
	}
	asking.Wait()
}

func lackOf(ctx context.Context, f Fleet, shard int, zone topology.Zone) *health.Lack {
	known, disk := f.Shard(shard), listGiven(ctx, f, shard, zone, wire.ListGiven{To: shard})
	if disk != nil && disk.Tenure >= known.Tenure {
		return nil
	}
	lack, hashes := &health.Lack{AtMost: true}, known.Ranges
	if disk != nil {
		if given, complete := givenSince(ctx, f, wire.ListGiven{To: shard, After: disk.Tenure}); complete {
			lack.AtMost, hashes = false, owners.Except(hashes, owners.Except(hashes, given)) // what it has passed on is safe
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	for _, r := range hashes {
		lack.Hashes = append(lack.Hashes, r.String())
	}
	return lack
}

// givenSince asks the primary of each shard that may have been a source. It leaves out the rows that those could give again.
func givenSince(ctx context.Context, f Fleet, call wire.ListGiven) (given []owners.Range, complete bool) {
	answers := make([]*wire.Given, len(f.Topology().Shards))
	var asking sync.WaitGroup
	for i := range answers {
		answers[i] = &wire.Given{}
		if source := f.Shard(i); i != call.To && source.Tenure > call.After {
			asking.Go(func() {
				if answers[i] = listGiven(ctx, f, i, source.Primary, call); answers[i] != nil {
					answers[i].Hashes = owners.Except(answers[i].Hashes, consigned(ctx, f, i, call))
				}
			})
		}
	}
	asking.Wait()
	for i, answer := range answers {
		if source := f.Shard(i); answer == nil || i != call.To && source.Tenure > max(call.After, answer.Tenure) {
			return nil, false
		}
		given = append(given, answer.Hashes...)
	}
	return given, true
}

func consigned(ctx context.Context, f Fleet, source int, call wire.ListGiven) (hashes []owners.Range) {
	answer, _ := f.Call(ctx, source, f.Shard(source).Primary, wire.Call{Move: &wire.MoveCall{Op: wire.ListConsignments}})
	if answer.Moved == nil {
		return nil
	}
	for _, c := range answer.Moved.Consignments {
		if c.To == call.To && c.Tenure > call.After {
			hashes = append(hashes, c.Slice)
		}
	}
	return hashes
}

// listGiven returns nil if the seat can't tell.
func listGiven(ctx context.Context, f Fleet, shard int, zone topology.Zone, call wire.ListGiven) *wire.Given {
	answer, _ := f.Call(ctx, shard, zone, wire.Call{ListGiven: &call})
	return answer.Given
}
