package link

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"path"
	"strconv"
)

// Version is the number that ends a Purpose.
type Version int

// previous has what release 0.4.0 calls a purpose, if that differs. An upgrade
// runs two releases side by side, so an endpoint speaks those versions too.
var previous = map[Purpose][]string{}

// ErrTooOld says that a node knows none of this release's versions of Queries.
var ErrTooOld = errors.New("it runs a release before 0.4.0: upgrade the cluster to 0.4.0 first, or stop all of it and then start this release")

// isUnspoken reports whether a handshake failed for want of a common version. Package tls doesn't export a peer's alert.
func isUnspoken(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == noApplicationProtocol.Error()
}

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
