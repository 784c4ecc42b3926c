package relay

import (
	"context"
	"errors"
	"sync/atomic"

	"zoneproof/internal/wal"
)

// ErrStill ends a relay whose walsender, connection or walreceiver has stopped working without failing.
var ErrStill = errors.New("the WAL has stood still, though the primary has more")

// Meter shows the progress of the one Receiver that runs at a time. The zero Meter is ready for use.
type Meter struct{ running atomic.Pointer[run] }

type run struct {
	receiver *Receiver
	end      context.CancelCauseFunc
}

// Reading changes whenever a relay gets on, and when another begins.
type Reading struct {
	run *run
	// Held is as in the Receiver.
	Held wal.LSN
	// taken counts the primary's messages that came with no record waiting for a flush. Others only fill a buffer.
	taken uint64
	// Between says that the walreceiver has yet to ask for more, which it may not do until replay has got on.
	Between bool
}

// attach may be called on nil.
func (m *Meter) attach(r *Receiver, end context.CancelCauseFunc) (detach func()) {
	if m == nil {
		return func() {}
	}
	m.running.Store(&run{r, end})
	return func() { m.running.Store(nil) }
}

// Read never waits.
func (m *Meter) Read() (_ Reading, running bool) {
	current := m.running.Load()
	if current == nil {
		return Reading{}, false
	}
	g := &current.receiver.gauges
	return Reading{run: current, Held: wal.LSN(g.held.Load()), taken: g.taken.Load(), Between: g.between.Load()}, true
}

// End makes the relay that was read return ErrStill.
func (r Reading) End() { r.run.end(ErrStill) }

// gauges are a Receiver's part of a Reading.
type gauges struct {
	held, taken atomic.Uint64
	between     atomic.Bool
}

// note takes a message of the primary's PostgreSQL.
func (g *gauges) note(m message, flushed bool) {
	if flushed && !m.isCopy(copyKeepalive, 1) {
		g.taken.Add(1)
	}
	if m[0] == typeReady {
		g.between.Store(true)
	}
}
