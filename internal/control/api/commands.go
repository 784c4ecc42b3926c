package api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"zoneproof/internal/topology"
)

const pollInterval = 500 * time.Millisecond

// Status asks the active instance for a fresh survey.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	status := new(Status)
	return status, c.Call(ctx, StatusCommand, nil, status)
}

// Change gives a command that edits the topology, and returns the version in force.
func (c *Client) Change(ctx context.Context, command string, request any) (*topology.Topology, error) {
	t := new(topology.Topology)
	return t, c.Call(ctx, command, request, t)
}

// AwaitDrained returns once every shard has a primary, and none is on the target.
// It outlasts a change of the active instance, and reports each change of progress.
func (c *Client) AwaitDrained(ctx context.Context, target string, report func(string)) error {
	for last := ""; ; {
		status, err := c.Status(ctx)
		var progress string
		switch {
		case errors.Is(err, ErrUnavailable):
			progress = err.Error()
		case err != nil:
			return err
		default:
			if progress = status.undrained(target); progress == "" {
				return nil
			}
		}
		if progress != last {
			report(progress)
		}
		select {
		case <-time.After(pollInterval):
			last = progress
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Status) undrained(target string) string {
	if left := s.Primaries(target); len(left) > 0 {
		return strings.Join(append([]string{fmt.Sprintf("primaries left on %s: %d", target, len(left))}, s.Holds...), "; ")
	}
	for _, shard := range s.Cluster.Shards {
		if shard.Primary == "" {
			return fmt.Sprintf("shard %d has no primary yet", shard.Shard)
		}
	}
	return ""
}
