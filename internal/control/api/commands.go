package api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"zoneproof/internal/chans"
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

// PlaceControl outlasts a change of the active instance, which stops at once if it is the one to be replaced.
func (c *Client) PlaceControl(ctx context.Context, placed topology.Control) (*topology.Topology, error) {
	for began := time.Now(); ; {
		t, err := c.Change(ctx, PlaceControlCommand, placed)
		if !errors.Is(err, ErrUnavailable) || time.Since(began) > answerTimeout || !chans.Sleep(ctx, pollInterval) {
			return t, err
		}
	}
}

// AwaitDrained returns once every shard has a primary, none is on the target, and no move counts on a seat there.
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
	for i, shard := range s.Topology.Shards {
		for zone, seat := range shard.Seats {
			named := target == "zone:"+s.Topology.Zones[zone] || target == "machine:"+seat.Machine
			if named && shard.Move != (topology.Move{}) && int(shard.Move.Zone) != zone {
				return fmt.Sprintf("%s has one of the two current copies of shard %d, until %s has moved", target, i, s.Topology.NodeName(i, shard.Move.Zone))
			}
		}
	}
	return ""
}
