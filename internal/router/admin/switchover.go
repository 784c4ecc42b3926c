package admin

import (
	"context"
	"fmt"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// handoverTimeout has room for the checkpoint that comes first.
	handoverTimeout = 5 * time.Minute
	askAgainAfter   = 50 * time.Millisecond
)

// Switchover hands a shard to its seat in the named zone, or to the best placed
// replica if the name is empty. It returns once the new primary serves.
func Switchover(ctx context.Context, f Fleet, role catalog.Acting, shard int, zoneName string) (string, error) {
	if err := checkShard(f, role, shard); err != nil {
		return "", err
	}
	var to *topology.Zone
	if zoneName != "" {
		zone, err := zoneNamed(f, zoneName)
		if err != nil {
			return "", err
		}
		to = &zone
	}
	return HandOver(ctx, f, shard, to)
}

// HandOver is Switchover for a caller that needs no authorization. to may be nil.
func HandOver(ctx context.Context, f Fleet, shard int, to *topology.Zone) (string, error) {
	before, ok := awaitServing(ctx, f, shard, fleet.Shard{})
	if !ok {
		return "", failure("55000", hintStatus, "shard %d has no primary to hand it over", shard)
	}
	zones := f.Topology().Zones
	if to != nil && *to == before.Primary {
		return fmt.Sprintf("shard %d has its primary in zone %s already (epoch %d)", shard, zones[*to], before.Epoch), nil
	}
	if err := askToResign(ctx, f, shard, before, to); err != nil {
		return "", err
	}
	after, ok := awaitServing(ctx, f, shard, before)
	if !ok {
		return "", failure("08007", hintStatus, "the primary of shard %d was asked to resign, and no new one serves yet", shard)
	}
	if after.Primary == before.Primary || (to != nil && *to != after.Primary) {
		return "", failure("55000", "Try again.", "shard %d held an election, but zone %s won it", shard, zones[after.Primary])
	}
	return fmt.Sprintf("shard %d moved from zone %s to zone %s (epoch %d)", shard, zones[before.Primary], zones[after.Primary], after.Epoch), nil
}

// askToResign returns nil if the primary has resigned, or may have.
func askToResign(ctx context.Context, f Fleet, shard int, led fleet.Shard, to *topology.Zone) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	call := wire.Call{Switchover: &wire.Switchover{Epoch: led.Epoch, To: to}}
	for ctx.Err() == nil {
		answer, err := f.Call(ctx, shard, led.Primary, call)
		now := f.Shard(shard)
		switch {
		case now.Epoch != led.Epoch:
			return nil
		case answer.Error != "":
			return failure("55000", hintStatus, "shard %d keeps its primary: %s", shard, answer.Error)
		case !now.Led, err == nil && !answer.Unavailable:
			return nil
		}
		select {
		case <-time.After(askAgainAfter):
		case <-ctx.Done():
		}
	}
	return nil
}

// awaitServing waits for a primary that admits requests, in an epoch later than
// that of before, for as long as a request would.
func awaitServing(ctx context.Context, f Fleet, shard int, before fleet.Shard) (fleet.Shard, bool) {
	ctx, cancel := context.WithTimeout(ctx, fleet.MaxWait)
	defer cancel()
	for {
		now := f.Shard(shard)
		if now.Admitting && now.Epoch > before.Epoch {
			return now, true
		}
		select {
		case <-now.Changed:
		case <-ctx.Done():
			return now, false
		}
	}
}
