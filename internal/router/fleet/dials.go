package fleet

import (
	"context"
	"time"

	"zoneproof/internal/topology"
)

// A router that starts, or sees a zone return, has hundreds of handshakes to make,
// and so has every other. All at once, they would starve the nodes' heartbeats. And
// a zone that is away would be dialled thousands of times a second.
const (
	parallelDials = 2
	// A dial gives up its place after longestDial, so that silent nodes don't
	// keep out the rest, and a failed one keeps it for failedDial.
	longestDial = 100 * time.Millisecond
	failedDial  = 20 * time.Millisecond
)

// dialQueue is a semaphore, which serves the oldest first.
type dialQueue chan struct{}

// dialQueues keep a zone that is away from delaying the others, and shards that
// have a primary from delaying those that don't.
type dialQueues [topology.Zones]struct{ calm, urgent dialQueue }

func newDialQueues() (queues dialQueues) {
	for zone := range queues {
		queues[zone].calm, queues[zone].urgent = make(dialQueue, parallelDials), make(dialQueue, parallelDials)
	}
	return queues
}

// paced runs a dial in its turn.
func (s *seat) paced(ctx context.Context, dial func() error) error {
	for {
		v, queues := s.shard.view.Load(), &s.shard.fleet.dials[s.zone]
		queue := queues.calm
		if v.turn == 0 {
			queue = queues.urgent
		}
		select {
		case queue <- struct{}{}:
			return queue.leaveAfter(dial)
		case <-v.turned:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (q dialQueue) leaveAfter(dial func() error) error {
	leave := time.AfterFunc(longestDial, func() { <-q })
	err := dial()
	switch {
	case !leave.Stop():
	case err != nil:
		leave.Reset(failedDial)
	default:
		<-q
	}
	return err
}
