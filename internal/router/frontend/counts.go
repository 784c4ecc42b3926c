package frontend

import (
	"maps"
	"sync"
	"sync/atomic"
)

// maxCodes bounds the SQLSTATEs that are counted apart, since a client can raise any.
const maxCodes = 100

// Counts are what a router's metrics say of its clients.
type Counts struct {
	clients atomic.Int64

	mu     sync.Mutex
	errors map[string]uint64
}

// Clients is the number that are logged in.
func (c *Counts) Clients() int { return int(c.clients.Load()) }

// Errors counts those sent to clients, by SQLSTATE. The codes that a fault causes
// are there from the start, so that the first such error shows as an increase.
func (c *Counts) Errors() map[string]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.byCode())
}

func (c *Counts) byCode() map[string]uint64 {
	if c.errors == nil {
		c.errors = map[string]uint64{"40001": 0, "08007": 0, "57P03": 0, "53300": 0}
	}
	return c.errors
}

// CountError notes an error that a client is sent.
func (c *Counts) CountError(code string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := c.byCode()
	if _, known := counts[code]; !known && len(counts) >= maxCodes {
		code = "other"
	}
	counts[code]++
}
