package link

import "zoneproof/internal/socket"

// Packets counts those that this end has sent, and those of them that were lost.
// It is for connections that an Endpoint made.
func (c *Conn) Packets() (sent, lost uint32) {
	return c.raw.(abrupt).NetConn().(*socket.Conn).Packets()
}
