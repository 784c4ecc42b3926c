// Package runner starts and stops a seat's PostgreSQL, and keeps one run of it at a time.
package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

const (
	shutdownPatience = 5 * time.Second
	// A PostgreSQL that exits sooner than this after its start did not get going. Nor did one that has yet to ask for WAL.
	earlyExit = 10 * time.Second
	// A standby that keeps exiting has data that PostgreSQL can't recover.
	maxEarlyExits = 3
	acceptPause   = 50 * time.Millisecond
	// A condemned run has stopPatience to stop. The respite leaves a starved seat's cores to its successor's backlog.
	stopPatience, respite = 250 * time.Millisecond, time.Second
)

// Seat is what a Runner asks of its seat, and tells it.
type Seat struct {
	// Limits are those for the next start.
	Limits    func(context.Context) datadir.Limits
	LacksRoom func() bool
	// Accepting comes once a run accepts connections. A stop waits for the goroutines that it spawns.
	Accepting func(r *Run, spawn func(func()))
	// Ended follows each run, whether or not it got that far.
	Ended func()
}

// Runner belongs to the goroutine that runs the seat's tasks.
type Runner struct {
	postgres   *postgres.Instance
	log        *slog.Logger
	seat       Seat
	run        *Run
	earlyExits int
	// slow says that the last run was late, perhaps for its disk.
	slow bool
}

// New starts nothing.
func New(instance *postgres.Instance, log *slog.Logger, seat Seat) *Runner {
	return &Runner{postgres: instance, log: log, seat: seat}
}

// Current is nil after a stop. It is not after an exit that nobody asked for.
func (s *Runner) Current() *Run { return s.run }

// Run is one run of PostgreSQL.
type Run struct {
	*postgres.Server
	// Context ends when PostgreSQL exits, or just before the seat stops it.
	Context context.Context
	cancel  context.CancelFunc
	// walreceivers delivers PostgreSQL's requests for WAL. Until one is taken it
	// waits, which spares the pause between two attempts.
	walreceivers  chan *net.UnixConn
	asking, asked atomic.Bool
	helpers       sync.WaitGroup
	started       time.Time
	// Promoting is set before a promotion is tried.
	Promoting bool
	// lengthened says that the node has added WAL to its log, which PostgreSQL may have yet to find.
	lengthened atomic.Bool
}

// ReadyStandby makes sure that a standby runs, and can go on from the position.
func (s *Runner) ReadyStandby(ctx context.Context, position wal.Position) error {
	if s.run != nil {
		misled, err := s.postgres.Data.NeedsRestart(position)
		// Only a standby that answers queries can be seen to wait for the rest of a torn record.
		if err == nil && !misled && !s.run.Accepting() {
			misled, err = s.postgres.Data.HasTail(position)
		}
		if err != nil {
			return err
		}
		if !misled && s.run.Context.Err() == nil && !s.run.Outgrown() {
			return nil
		}
		s.Kill()
	}
	start := s.postgres.Start
	if s.slow {
		start, s.slow = s.postgres.StartOnSlowDisk, false
	}
	return s.Start(context.WithoutCancel(ctx), start)
}

// NoteSlow keeps the next start from syncing each of a thousand files in turn.
func (s *Runner) NoteSlow() { s.slow = true }

// Start comes only while there is no run.
func (s *Runner) Start(ctx context.Context, start func(context.Context) (*postgres.Server, error)) error {
	listener, err := s.postgres.ListenUpstream()
	if err != nil {
		return err
	}
	s.postgres.WantLimits(s.seat.Limits(ctx))
	server, err := start(ctx)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	r := &Run{Server: server, walreceivers: make(chan *net.UnixConn), started: time.Now()}
	r.Context, r.cancel = context.WithCancel(context.WithoutCancel(ctx))
	r.helpers.Go(func() { r.acceptWalreceivers(listener) })
	r.helpers.Go(func() {
		if r.Ready(r.Context) == nil {
			s.seat.Accepting(r, r.helpers.Go)
		}
		select {
		case <-r.Done():
		case <-r.Context.Done():
		}
		r.cancel()
		s.seat.Ended()
		_ = listener.Close()
	})
	s.run = r
	return nil
}

func (r *Run) acceptWalreceivers(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			chans.Sleep(r.Context, acceptPause)
			continue
		}
		r.asking.Store(true)
		r.asked.Store(true)
		select {
		case r.walreceivers <- conn.(*net.UnixConn):
			r.asking.Store(false)
		case <-r.Context.Done():
			_ = conn.Close()
		}
	}
}

// Within returns a context that also ends with this run.
func (r *Run) Within(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(r.Context, func() { cancel(workspace.ErrExited) })
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

// ExplainExit explains an exit that the seat didn't ask for.
func (s *Runner) ExplainExit() error {
	r := s.run
	s.Kill()
	if s.earlyExits++; time.Since(r.started) > earlyExit && r.asked.Load() || r.Outgrown() || s.seat.LacksRoom() {
		s.earlyExits = 0
	}
	err := fmt.Errorf("%w: %w", workspace.ErrExited, r.Err())
	if s.earlyExits >= maxEarlyExits {
		s.earlyExits = 0
		return errors.Join(err, ErrNeedsCopy)
	}
	return err
}

// Kill returns once the run, if there is one, is gone.
func (s *Runner) Kill() { _ = s.endRun(func(r *Run) error { r.Kill(); return nil }) }

// Condemn returns once the run can write no more. The next one's processes start only after a respite, or once it is hurried.
func (s *Runner) Condemn(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	_ = s.endRun(func(r *Run) error { r.Condemn(ctx, respite); return nil })
}

// Stop shuts PostgreSQL down cleanly, or kills it if ctx ends first.
func (s *Runner) Stop(ctx context.Context) error {
	return s.endRun(func(r *Run) error { return r.Stop(ctx) })
}

func (s *Runner) endRun(end func(*Run) error) error {
	r := s.run
	if r == nil {
		return nil
	}
	s.run = nil
	r.cancel()
	defer r.helpers.Wait()
	return end(r)
}

// ShutDown stops a standby cleanly, so that it starts again quickly. A primary is
// killed: its relays are gone, and a last checkpoint would only force a rewind.
func (s *Runner) ShutDown(ctx context.Context) {
	if s.run != nil && s.run.Promoting {
		s.Kill()
	}
	s.StopStandby(context.WithoutCancel(ctx))
}

// StopStandby kills a PostgreSQL that is slow to stop, which only makes its next start longer.
func (s *Runner) StopStandby(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shutdownPatience)
	defer cancel()
	if err := s.Stop(ctx); err != nil {
		s.log.Warn("PostgreSQL did not stop cleanly", "err", err)
	}
}

// AsksForWAL says that TakeWalreceiver would not wait.
func (r *Run) AsksForWAL() bool { return r.asking.Load() }

// TakeWalreceiver waits for PostgreSQL's next request for WAL.
func (r *Run) TakeWalreceiver(ctx context.Context) (*net.UnixConn, error) {
	select {
	case walreceiver := <-r.walreceivers:
		r.lengthened.Store(false)
		return walreceiver, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// NoteLengthened follows the node's own writes to the log.
func (r *Run) NoteLengthened() { r.lengthened.Store(true) }

// RereadLog has PostgreSQL find those, unless it is sure to. It looks at its files, and for a later timeline, only once its walreceiver has gone.
func (r *Run) RereadLog(ctx context.Context) {
	if !r.lengthened.Load() {
		return
	}
	if walreceiver, err := r.TakeWalreceiver(ctx); err == nil {
		_ = walreceiver.Close()
	}
}

// ErrNeedsCopy is joined to a task's error to make its result election.NeedsCopy.
var ErrNeedsCopy = errors.New("this copy cannot be brought up to date in place")
