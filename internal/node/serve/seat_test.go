package serve_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// seat is a duty.Seat, a duty.Primary and a duty.Replica that a test controls.
type seat struct {
	t       testing.TB
	pg      *pgtest.Primary
	barrier *pgconn.PgConn
	stale   atomic.Bool
	lapses  atomic.Uint64
	scans   atomic.Int32
	pause   atomic.Int64
	// lagging says that one replica acknowledges nothing.
	lagging atomic.Bool
	// fenced says that neither confirms the epoch.
	fenced atomic.Bool
	// probesPass says that they confirm it even while the gate is shut.
	probesPass atomic.Bool
	// switchover stands in for the seat's part of a planned failover.
	switchover func(context.Context, duty.Drain) error

	gate    sync.Mutex
	shut    bool
	free    bool          // no barrier is written
	flushed func(wal.LSN) // if set, follows each barrier
	waiters []func(wal.LSN, error)
	durable atomic.Uint64

	mu      sync.Mutex
	current *duty.Duty
	changed chan struct{}
	end     context.CancelFunc
}

// right is one tenure of the seat.
type right struct {
	*seat
	done <-chan struct{}
}

func newSeat(t testing.TB, pg *pgtest.Primary) *seat {
	s := &seat{t: t, pg: pg, barrier: pg.Conn(t, postgres.Superuser), changed: make(chan struct{}), end: func() {}}
	s.become(wire.Primary)
	return s
}

// become ends the seat's right, and gives it that of a role.
func (s *seat) become(role wire.Role) {
	ctx, end := context.WithCancel(context.Background())
	next := &duty.Duty{Status: wire.Status{Role: role, Epoch: pgtest.Epoch}, Postgres: context.Background()}
	switch role {
	case wire.Primary:
		next.Primary, next.Status.Admitting = right{s, ctx.Done()}, true
	case wire.Replica:
		next.Replica, next.Status.Fresh = right{s, ctx.Done()}, true
	}
	s.gate.Lock()
	defer s.gate.Unlock()
	s.end()
	s.end = end
	for _, release := range s.waiters {
		release(0, duty.ErrEnded)
	}
	s.waiters, s.shut = nil, false
	s.change(func(d *duty.Duty) { *d = *next })
}

func (s *seat) change(edit func(*duty.Duty)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var next duty.Duty
	if s.current != nil {
		next = *s.current
	}
	edit(&next)
	close(s.changed)
	s.current, s.changed = &next, make(chan struct{})
}

func (s *seat) shutGate() {
	s.gate.Lock()
	defer s.gate.Unlock()
	s.shut = true
}

func (s *seat) openGate() {
	s.gate.Lock()
	defer s.gate.Unlock()
	s.shut = false
	s.releaseAll()
}

func (*seat) Ask() duty.Ticket { return 1 }

// Confirm waits at a shut gate, unless only the WAL is stuck.
func (r right) Confirm(_ duty.Ticket, behind bool, release func(wal.LSN, error)) {
	if r.probesPass.Load() && !behind && !r.over() {
		release(r.Durable(), nil)
	} else {
		r.Pass(release)
	}
}

func (s *seat) Led(duty.Moment) bool { return !s.fenced.Load() }
func (s *seat) Leads() bool          { return !s.fenced.Load() }

func (*seat) TellReplicas(func() time.Duration) {}

func (s *seat) Everywhere() wal.LSN {
	if s.lagging.Load() {
		return 0
	}
	return s.Durable()
}

func (s *seat) Throttle() time.Duration { return time.Duration(s.pause.Load()) }

func (s *seat) waiting() int {
	s.gate.Lock()
	defer s.gate.Unlock()
	return len(s.waiters)
}

func (s *seat) releaseAll() {
	if !s.free {
		s.flush()
	}
	for _, release := range s.waiters {
		release(wal.LSN(s.durable.Load()), nil)
	}
	s.waiters = s.waiters[:0]
}

// flush makes all WAL readable, as the real gate does.
func (s *seat) flush() {
	result := s.barrier.ExecParams(context.Background(), "SELECT pg_logical_emit_message(false, 'test', '', true)", nil, nil, nil, nil).Read()
	if result.Err != nil {
		return // the test has killed PostgreSQL
	}
	lsn, err := wal.ParseLSN(string(result.Rows[0][0]))
	if err != nil {
		s.t.Error(err)
	}
	if s.flushed != nil {
		s.flushed(lsn)
	}
	s.durable.Store(uint64(lsn))
}

func (s *seat) Current() (*duty.Duty, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current, s.changed
}

func (s *seat) Report() wire.Report {
	now, _ := s.Current()
	return wire.Report{Role: now.Status.Role, Position: wal.Position{LSN: s.Durable()}, Whole: true}
}

func (s *seat) CheckLog(seen wire.Sighting) (wire.Sighting, bool) { return seen, true }

func (s *seat) Vouch(context.Context, wire.Vouch) error { return nil }

func (s *seat) Switchover(ctx context.Context, _ wire.Switchover, drain duty.Drain) error {
	return s.switchover(ctx, drain)
}

func (s *seat) Epoch() wal.Epoch  { return pgtest.Epoch }
func (s *seat) Replayed() wal.LSN { return s.Durable() }
func (s *seat) Durable() wal.LSN  { return wal.LSN(s.durable.Load()) }

func (s *seat) Messages(ctx context.Context, from, to wal.LSN, prefix string, yield func(wal.Message)) error {
	s.scans.Add(1)
	return wal.Dir(s.pg.Data.WALDir()).Messages(ctx, pgtest.Epoch, from, to, prefix, yield)
}

func (s *seat) Shown(ctx context.Context, from, to wal.LSN, snapshot wal.Snapshot) (wal.LSN, error) {
	return wal.Dir(s.pg.Data.WALDir()).Shown(ctx, pgtest.Epoch, from, to, snapshot)
}

func (s *seat) Tangled(ctx context.Context, from, to wal.LSN, xid uint32) (bool, error) {
	s.scans.Add(1)
	return wal.Dir(s.pg.Data.WALDir()).Tangled(ctx, pgtest.Epoch, from, to, xid)
}

func (s *seat) Await(ctx context.Context, lsn wal.LSN) error {
	if lsn <= s.Durable() {
		return nil
	}
	<-ctx.Done()
	return ctx.Err()
}

func (r right) Done() <-chan struct{} { return r.done }
func (r right) Lag() time.Duration    { return 0 }
func (r right) Lapses() uint64        { return r.lapses.Load() }
func (r right) Readable() bool        { return !r.over() && !r.stale.Load() }

func (r right) over() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (r right) Pass(release func(wal.LSN, error)) {
	r.gate.Lock()
	defer r.gate.Unlock()
	if r.over() {
		release(0, duty.ErrEnded)
		return
	}
	if r.waiters = append(r.waiters, release); !r.shut {
		r.releaseAll()
	}
}
