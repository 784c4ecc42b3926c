// Package door is the process that runs beside an application, and keeps its connections open when a router is lost.
//
// It carries all sessions on a few links, and moves one to another router when its own is silent, slow or stopping.
// It reads no SQL and holds no secret of the cluster's: routers say what to keep of a session, and what a move would cost.
// Package protocol has their messages, and journal/decisions/door.md the design.
package door

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

// drainTime is how long a door that is stopping lets transactions end.
const drainTime = 2 * time.Second

// Config is what a door needs.
type Config struct {
	// Routers lists them as the door's folder has them now. Routers tell it of later ones.
	Routers func() protocol.Routers
	// Dial opens a link to one, and verifies it.
	Dial func(context.Context, Router) (net.Conn, error)
	// Zone is the door's own, whose routers it prefers, or empty.
	Zone string
	// LinksPerZone is how many routers of each zone it uses.
	LinksPerZone int
	// Certificate is shown to clients. Without one, only those on this machine are served.
	Certificate *tls.Certificate
	// MaxClients bounds its connections.
	MaxClients int
	Log        *slog.Logger
}

// Door is safe for concurrent use.
type Door struct {
	Config
	directory directory
	// trunks is replaced under mu, and read without it.
	trunks atomic.Pointer[[]*trunk]
	// active says that a client has sent something since the last tick.
	active      atomic.Bool
	connections atomic.Int64
	// lastFailure is why the last link could not be made, or ended.
	lastFailure atomic.Pointer[error]
	counts      counts

	mu       sync.Mutex
	sessions map[*session]struct{}
	// homeless has the sessions that no router serves, and cancelKeys those that have logged in.
	homeless   map[*session]struct{}
	cancelKeys map[string]*session
}

// New returns a door that has no links until it Serves.
func New(config Config) *Door {
	d := &Door{Config: config, sessions: map[*session]struct{}{}, homeless: map[*session]struct{}{}, cancelKeys: map[string]*session{}}
	d.directory.given = config.Routers
	d.trunks.Store(new([]*trunk))
	return d
}

// Serve serves clients until ctx ends, and then gives their transactions a moment to end.
func (d *Door) Serve(ctx context.Context, listener net.Listener) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks.Go(func() { d.keepLinks(running, &tasks) })
	tasks.Go(func() { d.watch(running) })
	tasks.Go(func() {
		link.Accept(running, listener, d.Log, func(conn net.Conn) { d.serveClient(running, conn) })
	})
	<-ctx.Done()
	_ = listener.Close() // nothing more is wanted from it
	for deadline, left := time.Now().Add(drainTime), true; left; chans.Sleep(running, tick) {
		sessions := d.list(d.sessions)
		left = len(sessions) > 0 && time.Now().Before(deadline)
		for _, s := range sessions {
			s.dismiss(!left)
		}
	}
}

func (d *Door) list(set map[*session]struct{}) []*session {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(set))
}

// include puts a session in one of the sets, or takes it out.
func (d *Door) include(set map[*session]struct{}, s *session, in bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if in {
		set[s] = struct{}{}
	} else {
		delete(set, s)
	}
}

// setCancelKey gives a key a session, or none.
func (d *Door) setCancelKey(key string, s *session) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s != nil {
		d.cancelKeys[key] = s
	} else {
		delete(d.cancelKeys, key)
	}
}

func (d *Door) withCancelKey(key []byte) *session {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.cancelKeys[string(key)]
}
