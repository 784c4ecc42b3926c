package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"zoneproof/internal/catalog"
	"zoneproof/internal/health"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// RefreshCollations has each primary whose libraries don't fit its data rebuild what depends on them.
// It returns once those serve again.
func RefreshCollations(ctx context.Context, f Fleet, role catalog.Acting, force bool) (string, error) {
	if err := authorize(role); err != nil {
		return "", err
	}
	shards, err := awaitingRefresh(Survey(ctx, f))
	if err != nil {
		return "", err
	}
	passed, failures := make([]string, len(shards)), make([]error, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		asking.Go(func() { passed[i], failures[i] = refresh(ctx, f, shard, force) })
	}
	if asking.Wait(); ctx.Err() != nil {
		return "", context.Cause(ctx)
	}
	if err := errors.Join(failures...); err != nil {
		return "", failure("55000", "Run it again. If rows don't fit, mend them under the old libraries, or force it.", "%v", err)
	}
	if len(shards) == 0 {
		return "every primary's libraries fit its data, so nothing was rebuilt", nil
	}
	return fmt.Sprintf("%d shards are rebuilt for their primaries' libraries%s", len(shards), strings.Join(passed, "")), nil
}

// awaitingRefresh lists the shards to rebuild. It refuses to leave two shards that sort differently, since routers merge their rows.
func awaitingRefresh(cluster *health.Cluster) (shards []int, _ error) {
	primaries := make([]wire.Report, len(cluster.Shards))
	for i, shard := range cluster.Shards {
		for _, seat := range shard.Seats {
			if seat.Zone == shard.Primary {
				primaries[i] = seat.Report
			}
		}
		if primaries[i].Role != wire.Primary {
			return nil, failure("55000", hintStatus, "shard %d has no primary", i)
		}
		if primaries[i].Misfit {
			shards = append(shards, i)
		}
	}
	if len(shards) == 0 {
		return nil, nil
	}
	wanted := primaries[shards[0]].Libraries.ForText()
	for i, primary := range primaries {
		if has := primary.Libraries.ForText(); has != wanted {
			return nil, failure("55000", "Update or stop each node that has the old libraries.",
				"the primary of shard %d has %s, but that of shard %d has %s", shards[0], wanted, i, has)
		}
	}
	return shards, nil
}

func refresh(ctx context.Context, f Fleet, shard int, force bool) (passed string, _ error) {
	answer, err := callDuring(ctx, f, shard, f.Shard(shard), wire.Call{RefreshCollations: &wire.RefreshCollations{Force: force}})
	switch {
	case answer.Error != "":
		return "", fmt.Errorf("shard %d: %s", shard, answer.Error)
	case err != nil || answer.Unavailable:
		return "", fmt.Errorf("shard %d has lost its primary", shard)
	}
	if _, ok := awaitServing(ctx, f, shard, fleet.Shard{}); !ok {
		return "", fmt.Errorf("shard %d does not serve yet", shard)
	}
	if len(answer.Output) > 0 {
		passed = fmt.Sprintf("\nshard %d has rows to mend: %s", shard, answer.Output)
	}
	return passed, nil
}

// RefreshCollations runs zoneproof.refresh_collations().
func (r Remote) RefreshCollations(ctx context.Context, force bool) (string, error) {
	if force {
		return r.call(ctx, "SELECT zoneproof.refresh_collations('force')")
	}
	return r.call(ctx, "SELECT zoneproof.refresh_collations()")
}
