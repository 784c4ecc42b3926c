package session

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/txn"
)

// A backend sees only its own share of a statement or a transaction, and is idle while
// other shards work. So the router keeps the time. Backends get the settings too: their
// clocks start later than the router's, and nodes keep them from ever counting as idle.

var (
	errTransactionTimeout = timedOut("25P04", "transaction")
	errIdleInTransaction  = timedOut("25P03", "idle-in-transaction")
	errIdleSession        = timedOut("57P05", "idle-session")
)

func timedOut(code, what string) *pgconn.PgError {
	return &pgconn.PgError{Severity: "FATAL", Code: code, Message: "terminating connection due to " + what + " timeout"}
}

// timeouts are a session's clocks.
type timeouts struct {
	statement txn.Deadline
	// running says that a statement has begun, and that its Execute is yet to come.
	running bool
	// ready says that the last thing that the client was sent is a ReadyForQuery.
	ready bool
	// begun says that a command since then has opened a transaction, as any does but Close, Flush and a stray part of a COPY.
	begun bool

	// Only the session changes armed and idle, under mu, so it reads them freely.
	mu    sync.Mutex
	timer *time.Timer
	armed txn.Deadline
	idle  bool
	// struck is the timeout that ended a wait for the client.
	struck *pgconn.PgError
}

// arm interrupts the session at a deadline: its work, or its wait for the client if it is idle.
func (s *session) arm(d txn.Deadline, idle bool) {
	t := &s.timeouts
	if d.Cause == nil && t.armed.Cause == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.armed, t.idle = d, idle; {
	case d.Cause == nil:
		t.timer.Stop()
	case t.timer == nil:
		t.timer = time.AfterFunc(time.Until(d.At), s.strike)
	default:
		t.timer.Reset(time.Until(d.At))
	}
}

func (s *session) disarm() { s.arm(txn.Deadline{}, false) }

func (s *session) strike() {
	t := &s.timeouts
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !t.armed.Passed():
	case t.idle:
		t.struck = t.armed.Cause
		s.client.StopReading()
	default:
		s.Interrupt.CancelFor(t.armed.Cause) // a commit that wins the race stands
	}
}

// readIdle waits for the client's next message, unless a timeout ends the session first.
func (s *session) readIdle() (kind byte, body []byte, err error) {
	t, limits := &s.timeouts, s.Settings().Timeouts
	t.statement, t.running = txn.Deadline{}, false
	var d txn.Deadline
	if s.Tx.Explicit() || t.begun {
		d = s.transactionDeadline()
	}
	if t.ready && s.Tx.Explicit() {
		d = txn.Earlier(d, txn.After(limits.IdleInTransaction, errIdleInTransaction))
	} else if t.ready {
		d = txn.After(limits.IdleSession, errIdleSession)
	}
	s.arm(d, true)
	defer s.disarm()
	if !s.notifyWhileIdle() {
		return 0, nil, net.ErrClosed
	}
	return s.readCold()
}

func (s *session) transactionDeadline() txn.Deadline {
	return s.Tx.Limit(s.Settings().Timeouts.Transaction, errTransactionTimeout)
}

// timeCommand comes before each command. The statements of a batch run as one request, so they
// have the sum of their times. Their backend holds each to its own.
func (s *session) timeCommand(c *command) error {
	t, limits := &s.timeouts, s.Settings().Timeouts
	if t.ready, t.begun = false, t.begun || c.opensTransaction(); !t.begun && !s.Tx.Explicit() {
		return nil
	}
	if limits == (setting.Timeouts{}) && t.armed.Cause == nil && s.Tx.Deadline().Cause == nil {
		return nil
	}
	if c.endsTransaction() {
		t.running = false
	}
	// Deferred triggers are not timed, so a commit that has any can't share a timed request.
	if !t.running && t.statement.Cause != nil && s.Tx.Defers() {
		if err := s.co.Flush(); err != nil {
			return err
		}
	}
	if !t.running && !s.Pipelining() {
		s.UntimeStatement()
	}
	if !t.running && !c.endsTransaction() && limits.Statement > 0 {
		if t.statement.Cause == nil {
			t.statement = txn.Deadline{At: time.Now(), Cause: pgmsg.ErrStatementTimeout}
		}
		t.statement.At, t.running = t.statement.At.Add(limits.Statement), true
	}
	t.running = t.running && c.kind != pgmsg.Execute && c.kind != simpleStatement
	whole := s.transactionDeadline()
	if whole.Passed() {
		return whole.Cause
	}
	s.arm(txn.Earlier(whole, t.statement), false)
	return nil
}

// UntimeStatement ends a statement's time, and drops a timeout that came too late for it.
func (s *session) UntimeStatement() {
	t := &s.timeouts
	t.statement, t.running = txn.Deadline{}, false
	s.arm(s.Tx.Deadline(), false)
	if s.Interrupt.Ctx.Err() == nil {
		return
	}
	if cause := context.Cause(s.Interrupt.Ctx); errors.Is(cause, pgmsg.ErrStatementTimeout) || errors.Is(cause, errTransactionTimeout) {
		s.Interrupt.ForgetCancel()
	}
}

// blame gives an error its true cause, since a shard reports any interruption as a cancel.
func (s *session) blame(e *pgconn.PgError) *pgconn.PgError {
	if s.Tx.Deadline().Passed() && e.Code != pgmsg.CodeUnknownOutcome {
		return errTransactionTimeout
	}
	if cause, ok := errors.AsType[*pgconn.PgError](context.Cause(s.Interrupt.Ctx)); ok && e.Code == pgmsg.CodeCanceled && cause != pgmsg.ErrCanceled {
		return cause
	}
	return e
}
