package session

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/setting"
)

// A backend sees only its own share of a statement or a transaction, and is idle while
// other shards work. So the router keeps the time. Backends get the settings too: their
// clocks start later than the router's, and nodes keep them from ever counting as idle.

var (
	errStatementTimeout   = newError(codeCanceled, "canceling statement due to statement timeout")
	errTransactionTimeout = timedOut("25P04", "transaction")
	errIdleInTransaction  = timedOut("25P03", "idle-in-transaction")
	errIdleSession        = timedOut("57P05", "idle-session")
)

func timedOut(code, what string) *pgconn.PgError {
	return &pgconn.PgError{Severity: "FATAL", Code: code, Message: "terminating connection due to " + what + " timeout"}
}

// deadline is when a timeout strikes, and with which error. The zero value never does.
type deadline struct {
	at    time.Time
	cause *pgconn.PgError
}

func after(limit time.Duration, cause *pgconn.PgError) deadline {
	if limit == 0 {
		return deadline{}
	}
	return deadline{time.Now().Add(limit), cause}
}

func (d deadline) passed() bool { return d.cause != nil && !time.Now().Before(d.at) }

func earlier(a, b deadline) deadline {
	if a.cause == nil || b.cause != nil && b.at.Before(a.at) {
		return b
	}
	return a
}

// timeouts are a session's clocks.
type timeouts struct {
	statement deadline
	// running says that a statement has begun, and that its Execute is yet to come.
	running bool
	// ready says that the last thing that the client was sent is a ReadyForQuery.
	ready bool

	// Only the session changes armed and idle, under mu, so it reads them freely.
	mu    sync.Mutex
	timer *time.Timer
	armed deadline
	idle  bool
	// struck is the timeout that ended a wait for the client.
	struck *pgconn.PgError
}

// arm interrupts the session at a deadline: its work, or its wait for the client if it is idle.
func (s *session) arm(d deadline, idle bool) {
	t := &s.timeouts
	if d.cause == nil && t.armed.cause == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.armed, t.idle = d, idle; {
	case d.cause == nil:
		t.timer.Stop()
	case t.timer == nil:
		t.timer = time.AfterFunc(time.Until(d.at), s.strike)
	default:
		t.timer.Reset(time.Until(d.at))
	}
}

func (s *session) disarm() { s.arm(deadline{}, false) }

func (s *session) strike() {
	t := &s.timeouts
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !t.armed.passed():
	case t.idle:
		t.struck = t.armed.cause
		s.client.StopReading()
	default:
		s.interrupt.cancelFor(t.armed.cause) // a commit that wins the race stands
	}
}

// readIdle waits for the client's next message, unless a timeout ends the session first.
func (s *session) readIdle() (kind byte, body []byte, err error) {
	t, limits := &s.timeouts, s.settings.current.Timeouts
	t.statement, t.running = deadline{}, false
	var d deadline
	if s.tx.explicit || !t.ready {
		d = s.transactionDeadline()
	}
	if t.ready && s.tx.explicit {
		d = earlier(d, after(limits.IdleInTransaction, errIdleInTransaction))
	} else if t.ready {
		d = after(limits.IdleSession, errIdleSession)
	}
	s.arm(d, true)
	kind, body, err = s.client.Read()
	s.disarm()
	return kind, body, err
}

// transactionDeadline counts from the transaction's start, or from the SET that turned the limit on.
// As in PostgreSQL, a transaction that no savepoint can rescue has stopped counting.
func (s *session) transactionDeadline() deadline {
	limit := s.settings.current.Timeouts.Transaction
	if limit == 0 || s.tx.failed && len(s.tx.savepoints) == 0 {
		s.tx.deadline = deadline{}
	} else if s.tx.deadline.cause == nil {
		s.tx.deadline = after(limit, errTransactionTimeout)
	}
	return s.tx.deadline
}

// timeCommand comes before each command. The statements of a batch run as one request, so they
// have the sum of their times. Their backend holds each to its own.
func (s *session) timeCommand(c *command) error {
	t, limits := &s.timeouts, s.settings.current.Timeouts
	if t.ready = false; limits == (setting.Timeouts{}) && t.armed.cause == nil && s.tx.deadline.cause == nil {
		return nil
	}
	if c.endsTransaction() {
		t.running = false
	}
	if !t.running && !s.batch.pending() {
		s.untimeStatement()
	}
	if !t.running && !c.endsTransaction() && limits.Statement > 0 {
		if t.statement.cause == nil {
			t.statement = deadline{time.Now(), errStatementTimeout}
		}
		t.statement.at, t.running = t.statement.at.Add(limits.Statement), true
	}
	t.running = t.running && c.kind != msgExecute && c.kind != simpleStatement
	whole := s.transactionDeadline()
	if whole.passed() {
		return whole.cause
	}
	s.arm(earlier(whole, t.statement), false)
	return nil
}

// untimeStatement ends a statement's time, and drops a timeout that came too late for it.
func (s *session) untimeStatement() {
	t := &s.timeouts
	t.statement, t.running = deadline{}, false
	s.arm(s.tx.deadline, false)
	if s.interrupt.ctx.Err() == nil {
		return
	}
	if cause := context.Cause(s.interrupt.ctx); errors.Is(cause, errStatementTimeout) || errors.Is(cause, errTransactionTimeout) {
		s.interrupt.forgetCancel()
	}
}

// blame gives an error its true cause, since a shard reports any interruption as a cancel.
func (s *session) blame(e *pgconn.PgError) *pgconn.PgError {
	if s.tx.deadline.passed() && e.Code != codeUnknownOutcome {
		return errTransactionTimeout
	}
	if cause, ok := errors.AsType[*pgconn.PgError](context.Cause(s.interrupt.ctx)); ok && e.Code == codeCanceled && cause != errCanceled {
		return cause
	}
	return e
}

// terminate ends the session with a FATAL error.
func (s *session) terminate(e *pgconn.PgError) {
	s.out.report(e)
	s.out.flush()
	s.out.broken = true
}
