package serve

import (
	"sync/atomic"
	"time"

	"zoneproof/internal/clocks"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

// clockPoll is how often a stream that waits for the clock looks for a cancel.
const clockPoll = 20 * time.Millisecond

var clockError = newError(serializationFailure, "the shard's clock is far behind a time that this session has been given",
	"Retry the transaction, whose now() will then be earlier than the last. zoneproof status names the clocks that differ.")

// shardClock tells PostgreSQL's time without asking it.
type shardClock struct{ ahead atomic.Int64 }

// follow takes the seat's word for how that differs from the node's own.
func (c *shardClock) follow(seat duty.Seat) wire.Report {
	report := seat.Report()
	c.ahead.Store(int64(report.PostgresSkew))
	return report
}

// bounds are in microseconds since 1970. They are equal unless PostgreSQL has a clock of its own, which can only be measured.
func (c *shardClock) bounds() (least, most int64) {
	var doubt time.Duration
	ahead := time.Duration(c.ahead.Load())
	if ahead != 0 {
		doubt = clocks.Precision
	}
	now := time.Now().Add(ahead)
	return now.Add(-doubt).UnixMicro(), now.Add(doubt).UnixMicro()
}

// now is no earlier than any time that PostgreSQL has given.
func (c *shardClock) now() int64 {
	_, most := c.bounds()
	return most
}

// lag is positive while it is too early for a stream to begin.
func (c *shardClock) lag(open *wire.Open) time.Duration {
	if open.NotBefore == 0 {
		return 0
	}
	least, _ := c.bounds()
	return time.Duration(open.NotBefore-least) * time.Microsecond
}

// awaitClock holds a stream until its now() can be no earlier than its session's last, or ends the job.
func (j arrival) awaitClock() bool {
	for lag := j.server.clock.lag(j.open); lag > 0 && j.ok(); lag = j.server.clock.lag(j.open) {
		switch j.heedSignals(); {
		case !j.ok():
		case lag > wire.MaxClockWait:
			j.fail(clockError)
		default:
			time.Sleep(min(lag, clockPoll))
		}
	}
	return j.ok()
}
