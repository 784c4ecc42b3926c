package link

import "time"

// Probe is one ping, whose answer is looked for later.
type Probe struct {
	conn *Conn
	sent time.Duration
}

// Probe sends a ping.
func (c *Conn) Probe() Probe {
	p := Probe{c, time.Since(processStart)}
	c.Ping()
	return p
}

// Took returns the time that the probe has waited, and whether that wait is over.
// If later pings were answered too, it is the time that the last of them took.
func (p Probe) Took() (took time.Duration, answered bool) {
	if time.Duration(p.conn.watch.answered.Load()) >= p.sent {
		return p.conn.RoundTrip(), true
	}
	return time.Since(processStart) - p.sent, false
}
