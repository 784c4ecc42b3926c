package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"zoneproof/internal/node/probe"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// A node that has served nothing for this long is restarted on its new image,
// whatever its shard's state. That is how a rollback ends a bad image.
const unwellPatience = 10 * time.Second

var errNoMove = errors.New("the topology no longer assigns it here, but a seat moves only with a new incarnation, so it keeps running")

func (s *slot) stepNode(ctx context.Context, t *topology.Topology) error {
	seat := t.Shards[s.index].Seats[s.zone]
	here, known := seat.Machine == s.host.machine, s.held.Incarnation != 0
	if known && seat.Incarnation > s.held.Incarnation {
		if err := s.vacate(ctx, t); err != nil {
			return err
		}
		if !here {
			return s.removeHome(ctx, t)
		}
	}
	switch {
	case here:
		return errors.Join(s.assign(seat.Address, seat.Incarnation), s.keepNode(ctx, t), s.removeDisks(ctx, t))
	case known:
		return errors.Join(errNoMove, s.keepNode(ctx, t))
	}
	return nil
}

func (s *slot) keepNode(ctx context.Context, t *topology.Topology) error {
	if s.outdated() {
		if err := s.mayRestart(ctx, t); err != nil {
			return err
		}
		if err := s.stop(ctx, "it has a new image or address"); err != nil {
			return err
		}
	}
	if s.current != nil {
		return nil
	}
	return s.start(ctx, t)
}

// mayRestart lets a shard lose one replica at a time, and never its primary. So
// a topology that names a bad image for every machine costs each shard one seat.
func (s *slot) mayRestart(ctx context.Context, t *topology.Topology) error {
	if err := s.host.images.check(s.image); err != nil {
		return err
	}
	// The hosts are asked first: a seat that is no longer outdated has been
	// stopped by then, and the nodes show whether it is back.
	pending := s.pendingBefore(ctx, t)
	seats := s.inspectShard(ctx, t)
	if serves(seats[s.zone]) {
		s.unwellSince = time.Time{}
	} else if s.unwellSince.IsZero() {
		s.unwellSince = time.Now()
	}
	if s.unwellSince.IsZero() || time.Since(s.unwellSince) < unwellPatience {
		if err := spareable(t, s.index, s.zone, seats, pending); err != nil {
			return fmt.Errorf("its restart waits: %w", err)
		}
	}
	// The image is checked in full last, since that reads all of it.
	_, err := s.host.images.program(ctx, s.image)
	return err
}

// spareable says why a shard can't do without a seat now. Among replicas whose
// restart is pending, the lower zone goes first.
func spareable(t *topology.Topology, shard int, own topology.Zone, seats reports, pending [topology.Zones]bool) error {
	if seats[own].Role == wire.Primary {
		return errors.New("it is the primary, which only a planned failover may change")
	}
	for zone := range topology.Zone(topology.Zones) {
		switch {
		case zone == own:
		case !serves(seats[zone]):
			return fmt.Errorf("%s is not caught up", t.NodeName(shard, zone))
		case pending[zone] && seats[zone].Role != wire.Primary:
			return fmt.Errorf("%s restarts first", t.NodeName(shard, zone))
		}
	}
	if !seats.led(own) {
		return errors.New("the shard has no primary")
	}
	return nil
}

// pendingBefore marks the shard's seats in lower zones that are about to restart,
// or may be, since their host has not seen this topology yet.
func (s *slot) pendingBefore(ctx context.Context, t *topology.Topology) (pending [topology.Zones]bool) {
	for zone := range s.zone {
		m := t.Machine(t.Shards[s.index].Seats[zone].Machine)
		if m == nil {
			continue
		}
		if status, err := Ask(ctx, s.host.process.Endpoint, *m); err == nil {
			p := status.Process(t.NodeName(s.index, zone))
			pending[zone] = status.Topology < t.Version || (p != nil && (p.Outdated || p.Image != m.Image))
		}
	}
	return pending
}

// reports are a shard's, by zone.
type reports [topology.Zones]wire.Report

func (s *slot) inspectShard(ctx context.Context, t *topology.Topology) (seats reports) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for zone := range topology.Zone(topology.Zones) {
		asking.Go(func() {
			seats[zone].Role = wire.Down
			address := t.Shards[s.index].Seats[zone].Address
			if report, err := probe.Inspect(ctx, s.host.process.Endpoint, address, t.NodeName(s.index, zone)); err == nil {
				seats[zone] = *report
			}
		})
	}
	asking.Wait()
	return seats
}

func serves(seat wire.Report) bool {
	return seat.Role == wire.Primary || (seat.Role == wire.Replica && seat.CaughtUp)
}

// led says that a seat other than this one is the primary.
func (r reports) led(own topology.Zone) bool {
	return r[(own+1)%topology.Zones].Role == wire.Primary || r[(own+2)%topology.Zones].Role == wire.Primary
}

// whole also asks that each copy has passed its scrub.
func (r reports) whole() (whole bool) {
	for _, seat := range r {
		if !serves(seat) || seat.Scrubbing {
			return false
		}
		whole = whole || seat.Whole
	}
	return whole
}

// vacate stops the node of an old incarnation, and sets its disk aside.
func (s *slot) vacate(ctx context.Context, t *topology.Topology) error {
	if s.current != nil && !s.inspectShard(ctx, t).led(s.zone) {
		return errors.New("its seat has moved, and it stops once another seat is the primary")
	}
	if err := s.stop(ctx, "its seat has moved"); err != nil {
		return err
	}
	return s.home.setAside(s.held.Incarnation)
}

// removeDisks deletes the disks of old incarnations under rule 11. The topology
// must say that the move is over, and the seats themselves that the shard is whole.
func (s *slot) removeDisks(ctx context.Context, t *topology.Topology) error {
	for _, disk := range s.home.movedDisks() {
		if t.Shards[s.index].Move != (topology.Move{}) || !s.inspectShard(ctx, t).whole() {
			return fmt.Errorf("%s is kept until the move is over and the shard is whole", disk)
		}
		if err := os.RemoveAll(disk); err != nil {
			return err
		}
		s.log.Info("removed the disk of a seat that has moved", "disk", disk)
	}
	return nil
}

// removeHome leaves nothing of a seat that has moved away, not even its key.
func (s *slot) removeHome(ctx context.Context, t *topology.Topology) error {
	if err := s.removeDisks(ctx, t); err != nil {
		return err
	}
	if err := os.RemoveAll(string(s.home.Home)); err != nil {
		return err
	}
	s.held = placement{}
	return nil
}
