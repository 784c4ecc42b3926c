package admin

import (
	"context"
	"fmt"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// restartTimeout has room for the write transactions that a new slot waits for.
const restartTimeout = time.Minute

// RestartChanges has a shard whose change stream has halted begin it anew (rule 15).
func RestartChanges(ctx context.Context, f Fleet, role catalog.Acting, shard int) (string, error) {
	if err := checkShard(f, role, shard); err != nil {
		return "", err
	}
	led, ok := awaitServing(ctx, f, shard, fleet.Shard{})
	if !ok {
		return "", failure("55000", hintStatus, "shard %d has no primary", shard)
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	answer, err := f.Call(ctx, shard, led.Primary, wire.Call{RestartChanges: &wire.RestartChanges{}})
	switch {
	case err != nil || answer.Unavailable:
		return "", failure("08007", hintStatus, "the primary of shard %d has not answered, and may yet restart its change stream", shard)
	case answer.Error != "":
		return "", failure("55000", hintStatus, "shard %d refused: %s", shard, answer.Error)
	}
	return fmt.Sprintf("the change stream of shard %d has begun anew, and its consumers must take a new snapshot", shard), nil
}

// RestartChanges runs zoneproof.restart_changes().
func (r Remote) RestartChanges(ctx context.Context, shard int) (string, error) {
	return r.call(ctx, fmt.Sprintf("SELECT zoneproof.restart_changes(%d)", shard))
}
