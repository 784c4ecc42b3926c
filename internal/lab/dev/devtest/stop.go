package devtest

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/stop"
)

// StopAt holds the next goroutine of the cluster that comes to a point. The result
// waits until one has, and returns what lets it go on. Later ones pass.
func (c *Cluster) StopAt(point stop.Point) (await func() (release func())) {
	c.t.Helper()
	next, lift := c.StopAllAt(point)
	return func() func() {
		c.t.Helper()
		defer lift()
		return next()
	}
}

// StopAllAt holds every goroutine that comes to a point. Next waits for one, and returns what lets it go on.
// Lift lets those pass that it has not returned.
func (c *Cluster) StopAllAt(point stop.Point) (next func() (release func()), lift func()) {
	c.t.Helper()
	c.requireOwner()
	return StopAllAt(c.t, c.Cluster, point)
}

// StopAllAt is [Cluster.StopAllAt] for a cluster that another process supervises.
func StopAllAt(t testing.TB, cluster *dev.Cluster, point stop.Point) (next func() (release func()), lift func()) {
	t.Helper()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: point.Socket(cluster.StopName())})
	require.NoError(t, err)
	lift = func() { _ = listener.Close() }
	t.Cleanup(lift)
	return func() func() {
		t.Helper()
		require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
		held, err := listener.Accept()
		require.NoError(t, err, "nothing came to %s", point)
		release := func() { _ = held.Close() }
		t.Cleanup(release)
		return release
	}, lift
}
