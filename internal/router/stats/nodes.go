package stats

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// patience outlasts a failover.
const patience = 5 * time.Second

func decode[Row any](answer wire.Answer, err error) (rows []Row, _ error) {
	if answer.Error != "" {
		err = errors.New(answer.Error)
	}
	if err == nil {
		err = json.Unmarshal(answer.Output, &rows)
	}
	return rows, err
}

// fromPrimaries returns the rows of those that answer, and an error unless all do.
func fromPrimaries[Row any](ctx context.Context, f Fleet, topic wire.Topic, limit time.Duration) ([]Row, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	shards := len(f.Topology().Shards)
	rows, failures := make([][]Row, shards), make([]error, shards)
	var asking sync.WaitGroup
	for shard := range shards {
		asking.Go(func() {
			var err error
			rows[shard], err = decode[Row](f.AskPrimary(ctx, shard, wire.Call{Statistics: &wire.Statistics{Topic: topic}}))
			if err != nil {
				failure := pgmsg.NewError(codeNotReady, "shard %d did not give its statistics: %v", shard, err)
				failure.Hint = "Run zoneproof status to see the shard's state."
				failures[shard] = failure
			}
		})
	}
	asking.Wait()
	return append([]Row{}, slices.Concat(rows...)...), cmp.Or(failures...)
}

// fromSeats returns the rows of the nodes that answer, and the names of the others.
func fromSeats(ctx context.Context, f Fleet, topic wire.Topic) (rows []row, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, 2*question.Patience)
	defer cancel()
	t := f.Topology()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for shard := range t.Shards {
		for zone := range topology.Zone(topology.Zones) {
			asking.Go(func() {
				told, err := decode[row](f.Call(ctx, shard, zone, wire.Call{Statistics: &wire.Statistics{Topic: topic}}))
				mu.Lock()
				defer mu.Unlock()
				if rows = append(rows, told...); err != nil {
					silent = append(silent, t.NodeName(shard, zone))
				}
			})
		}
	}
	asking.Wait()
	slices.Sort(silent)
	return rows, silent
}
