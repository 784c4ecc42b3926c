package seat

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
)

// mortalConn loses all that is written to it from some time on.
type mortalConn struct {
	net.Conn
	dead *atomic.Bool
}

func (c mortalConn) Write(p []byte) (int, error) {
	if c.dead.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func routerLink(t *testing.T, dead *atomic.Bool) *link.Conn {
	near, far := net.Pipe()
	node, router := link.New(near), link.New(mortalConn{far, dead})
	t.Cleanup(func() { _, _ = node.Close(), router.Close() })
	go func() { _, _ = node.Receive() }()
	go func() { _, _ = router.Receive() }()
	return node
}

func TestARouterOfALostZoneIsEvictedOnlyOnceItIsSilentItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lost, later, never atomic.Bool
		lost.Store(true)
		routers := []*link.Conn{routerLink(t, &lost), routerLink(t, &later), routerLink(t, &never)}
		var roll rollCall
		evicted := map[int][]time.Duration{}
		for at := time.Duration(0); at < 20*lateAnswer; at += verdictInterval {
			later.Store(at > 2*lateAnswer)
			absent, left := roll.call(func() []*link.Conn { return routers })
			require.True(t, left)
			for _, conn := range absent {
				router := slices.Index(routers, conn)
				evicted[router] = append(evicted[router], at)
			}
			time.Sleep(time.Second) // the node's own delays count for nothing
		}
		require.Equal(t, map[int][]time.Duration{0: {lateAnswer}, 1: {4 * lateAnswer}}, evicted)
	})
}

func TestARollCallOfNoRoutersIsOver(t *testing.T) {
	absent, left := new(rollCall).call(func() []*link.Conn { return nil })
	require.Empty(t, absent)
	require.False(t, left)
}
