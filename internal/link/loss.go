package link

import (
	"net"

	"zoneproof/internal/socket"
)

// Packets counts those that this end of an Endpoint's connection has sent, and
// those of them that were lost.
func Packets(conn net.Conn) (sent, lost uint32) {
	return conn.(abrupt).NetConn().(*socket.Conn).Packets()
}

// Packets is that of the link's connection.
func (c *Conn) Packets() (sent, lost uint32) { return Packets(c.raw) }
