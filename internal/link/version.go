package link

import (
	"math"
	"net"
	"path"
	"strconv"
)

// Version is the number that ends a Purpose.
type Version int

// previous has what earlier releases call a purpose. An upgrade
// runs two releases side by side, so an endpoint speaks those versions too.
var previous = map[Purpose][]string{Queries: {"zoneproof-queries/4", "zoneproof-queries/3"}, Heartbeats: {"zoneproof-heartbeats/1"}}

// Version returns the number that ends p.
func (p Purpose) Version() Version {
	number, _ := strconv.Atoi(path.Base(string(p)))
	return Version(number)
}

// versions lists what a handshake offers for p, with the preferred one first.
func (p Purpose) versions() []string {
	return append([]string{string(p)}, previous[p]...)
}

// versionOf asks the handshake. A connection that had none stays within one
// process, so it carries every field.
func versionOf(raw net.Conn) Version {
	if conn, ok := raw.(abrupt); ok {
		return Purpose(conn.ConnectionState().NegotiatedProtocol).Version()
	}
	return math.MaxInt
}

// Speaks reports whether the peer understands what came with this version.
func (c *Conn) Speaks(version Version) bool { return c.version >= version }

// A message that codes itself leaves out what the link's version lacks.
type (
	encodable interface {
		Encode(data []byte, version Version) []byte
	}
	decodable interface {
		Decode(data []byte, version Version) error
	}
)
