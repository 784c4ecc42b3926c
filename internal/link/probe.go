package link

import "time"

// Probe is one ping, whose answer is looked for later.
type Probe struct {
	conn *Conn
	sent time.Duration
	// The link's Packets before it.
	packets, lost uint32
}

// Probe sends a ping.
func (c *Conn) Probe() Probe {
	p := Probe{conn: c, sent: time.Since(processStart)}
	p.packets, p.lost = c.Packets()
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

// Packets counts those that the link has sent since the probe, and those of them that were lost.
func (p Probe) Packets() (sent, lost int) {
	allSent, allLost := p.conn.Packets()
	if p.conn.Err() != nil {
		return 0, 0
	}
	// A packet that was given up for lost may turn up, so that can be negative.
	return int(allSent - p.packets), int(int32(allLost - p.lost))
}
