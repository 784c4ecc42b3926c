package seat

import (
	"sync"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// crossing takes a replica's log across the fork of a new epoch, and spares it the WAL that it has. A walreceiver asks for each
// timeline from the start of a segment, and the winner would wait for up to 16 MB of that. It lasts for one task, in one run of PostgreSQL.
type crossing struct {
	data  datadir.Dir
	blank *datadir.Blank
	epoch wal.Epoch
	// settled is where the log ended when the task began. Fork is zero unless the log is yet to pass it.
	settled, fork wal.Position

	once  sync.Once
	begun bool
	err   error
}

// begin comes once the log ends at the fork.
func (c *crossing) begin() {
	c.once.Do(func() { c.begun, c.err = c.blank.Begin(c.data, c.epoch, c.fork) })
}

// close waits for a begin that is under way, and stops any later one.
func (c *crossing) close() { c.once.Do(func() {}) }

// holds is a relay.Receiver's Holds.
func (c *crossing) holds(end wal.Position) (bool, error) {
	switch {
	case c.fork == wal.Position{}:
		return false, nil
	case end == wal.Position{Epoch: c.epoch, LSN: c.fork.LSN}:
		c.begin()
		return c.begun, c.err
	}
	return end == c.settled && c.data.HoldsPage(end), nil
}
