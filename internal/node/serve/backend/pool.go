package backend

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"
)

// Connect opens a session as a role.
type Connect func(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error)

// Routers read SQL and keys under these settings, so no role's default may change them.
var pinned = map[string]string{"client_encoding": "UTF8", "standard_conforming_strings": "on"}

// Spec says which backends will do.
type Spec struct {
	// Postgres ends with the run of PostgreSQL.
	Postgres context.Context
	Role     string
	// Catalog is a version that the backend must not predate, since it keeps
	// its role's defaults and its statements' types from when it first saw them.
	Catalog uint64
	// Settings is preferred, not required.
	Settings uint64
}

// maxOpening bounds the backends that are being started. A new one costs as much
// as a hundred requests, so a burst is served sooner by those already running.
const maxOpening = 2

// Pool keeps idle backends of all roles. It opens one for a caller that finds
// none, so callers must keep to its limit themselves.
type Pool struct {
	connect Connect
	limit   int
	room    *semaphore.Weighted

	mu      sync.Mutex
	idle    []*Conn // the longest idle first
	lent    int
	opening int
	freed   sync.Cond // a backend has come back, or has finished opening
	closed  atomic.Bool
}

// NewPool makes a pool that closes idle backends to stay within limit.
func NewPool(connect Connect, limit int) *Pool {
	p := &Pool{connect: connect, limit: limit, room: semaphore.NewWeighted(roomBytes)}
	p.freed.L = &p.mu
	return p
}

// Take lends an idle backend, or a new one.
func (p *Pool) Take(spec Spec) (*Conn, error) {
	p.mu.Lock()
	c := p.takeIdle(spec)
	for ; c == nil && p.opening >= maxOpening; c = p.takeIdle(spec) {
		p.freed.Wait()
	}
	if c != nil {
		p.mu.Unlock()
		return c, nil
	}
	return p.openAndUnlock(spec)
}

func (p *Pool) takeIdle(spec Spec) *Conn {
	best := -1
	for i, c := range slices.Backward(p.idle) {
		if c.spec.Role != spec.Role || c.outdated(spec) {
			continue
		}
		if c.Settings == spec.Settings {
			best = i
			break
		}
		best = max(best, i)
	}
	if best < 0 {
		return nil
	}
	c := p.idle[best]
	p.idle = slices.Delete(p.idle, best, best+1)
	p.lent++
	return c
}

func (c *Conn) outdated(spec Spec) bool {
	return c.spec.Postgres != spec.Postgres || c.spec.Catalog < spec.Catalog
}

// Open lends a new backend.
func (p *Pool) Open(spec Spec) (*Conn, error) {
	p.mu.Lock()
	return p.openAndUnlock(spec)
}

func (p *Pool) openAndUnlock(spec Spec) (*Conn, error) {
	p.lent++
	p.opening++
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.opening--
		p.freed.Broadcast()
	}()
	p.closeIdle(func(c *Conn, left int) bool { return c.outdated(spec) || p.lent+left > p.limit })
	var c *Conn
	session, err := p.connect(spec.Postgres, spec.Role, pinned)
	if err == nil {
		c, err = newConn(spec, session, p.room)
	}
	if err != nil {
		p.takeBack(nil)
		return nil, fmt.Errorf("open a backend: %w", err)
	}
	return c, nil
}

// Put takes back a backend whose session has been reset.
func (p *Pool) Put(c *Conn) {
	if c.signaled.Load() || c.Pending() || c.InTransaction() {
		p.Discard(c)
		return
	}
	c.idleSince = time.Now()
	if p.takeBack(c); p.closed.Load() {
		p.Close()
	}
}

// Close ends the idle backends, and each lent one when it comes back.
func (p *Pool) Close() {
	p.closed.Store(true)
	p.closeIdle(func(*Conn, int) bool { return true })
}

// Discard ends a lent backend, and returns once it can do nothing more.
func (p *Pool) Discard(c *Conn) {
	c.close()
	p.takeBack(nil)
}

func (p *Pool) takeBack(c *Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lent--; c != nil {
		p.idle = append(p.idle, c)
		p.freed.Signal()
	}
}

// Trim closes the backends that are too old for spec, and all but keep of
// those that have been idle for longer than age. It returns how many remain,
// lent ones included.
func (p *Pool) Trim(spec Spec, age time.Duration, keep int) int {
	return p.closeIdle(func(c *Conn, left int) bool {
		return c.outdated(spec) || (left > keep && time.Since(c.idleSince) > age)
	})
}

// closeIdle calls unwanted with the lock held and the number that are still idle.
func (p *Pool) closeIdle(unwanted func(c *Conn, left int) bool) (remaining int) {
	var closing []*Conn
	p.mu.Lock()
	idle := len(p.idle)
	p.idle = slices.DeleteFunc(p.idle, func(c *Conn) bool {
		drop := unwanted(c, idle-len(closing))
		if drop {
			closing = append(closing, c)
		}
		return drop
	})
	remaining = p.lent + len(p.idle)
	p.mu.Unlock()
	for _, c := range closing {
		c.Terminate()
	}
	for _, c := range closing {
		c.close()
	}
	return remaining
}
