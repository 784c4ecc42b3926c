// Package advisory keeps a session's advisory locks.
//
// They are held by a backend of shard 0, in a transaction of their own that lasts until the last is freed. It
// keeps no snapshot and reads no table, so its steps are all NoSnapshot, and no change of the schema ends it.
package advisory

import (
	"cmp"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

const (
	maxLockOutput = 1 << 20
	// lockTurn is longer than PostgreSQL takes to look for a deadlock.
	lockTurn      = "2s"
	lockSavepoint = "SAVEPOINT locks"
	// CountSQL counts those of a backend.
	CountSQL = `SELECT pg_catalog.count(*) FROM pg_catalog.pg_locks
		WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()`
)

var (
	// lockSettings are all that the holder takes from the session. Others, such
	// as idle_in_transaction_session_timeout, would end it.
	lockSettings = append([]string{"lock_timeout", "statement_timeout", "client_min_messages", setting.Role, setting.SearchPath}, setting.Spelling...)

	errLocksLost = &pgconn.PgError{
		Severity: "FATAL", Code: pgmsg.CodeRetry,
		Message: "the session's advisory locks were lost with the primary of shard 0, and the transaction was not applied",
		Hint:    "Connect again, and take the locks again.",
	}
	// ErrBothKinds spares a session a wait for itself, since each kind is on another backend.
	ErrBothKinds = pgmsg.Unsupported("holding advisory locks of the session and of a transaction at once is not supported",
		"Use one kind, or use two connections. Dynamic SQL counts as a transaction's lock, unless the session's came first.")
	// That backend can't see what the transaction has defined.
	errLockAfterDDL = pgmsg.Unsupported("a session's advisory lock whose statement reads the catalogs is not supported after DDL in the same transaction",
		"Read the value first, and pass it as a literal or a parameter.")
)

// lockOutput is held back until the locks are confirmed.
type lockOutput struct {
	pgmsg.Answers
	bytes int
}

func (o *lockOutput) Take(m pgmsg.Message, last bool) {
	if o.bytes += len(m); !o.full() {
		o.Answers.Take(m, last)
	}
}

func (o *lockOutput) Restart()   { *o = lockOutput{} }
func (o *lockOutput) full() bool { return o.bytes > maxLockOutput }

// Session is the client whose locks they are.
type Session interface {
	Settings() *setting.Values
	Output() *pgmsg.Output
	// NewHolder returns one whose first request will open it.
	NewHolder() Holder
}

// Holder is a transaction on shard 0, beside the client's.
type Holder interface {
	// Owe runs a step before the next request's, and drops its output.
	Owe(step wire.Step)
	// Run runs the client's steps, and cancels them once their sink is full.
	Run(steps []wire.Step, to pgmsg.Sink, full func() bool) error
	// Ask forgets what is owed, and runs steps that no cancel interrupts.
	Ask(steps ...wire.Step) (pgmsg.Answers, error)
	// Open reports whether it has a backend.
	Open() bool
	// End rolls it back.
	End()
}

// Locks are one session's. The zero value holds none.
type Locks struct {
	session Session
	holder  Holder
}

// New returns those of a session.
func New(s Session) Locks { return Locks{session: s} }

// Held reports whether there are any.
func (l *Locks) Held() bool { return l.holder != nil }

// Holder is nil unless there are.
func (l *Locks) Holder() Holder { return l.holder }

// Transaction is what the client's has done so far.
type Transaction struct {
	// Locks says that it may hold advisory locks of its own, and DDL that it has changed the schema.
	Locks, DDL bool
	// NewRole says that the session's role may rest on that DDL, which the holder can't see.
	NewRole bool
}

// Run runs a statement that takes or frees some.
func (l *Locks) Run(p *plan.Plan, steps []wire.Step, beside Transaction) error {
	if beside.Locks {
		return ErrBothKinds
	}
	if beside.DDL && p.Has(effect.LockUsesSchema) || beside.NewRole && p.Has(effect.LockUsesRole) {
		return errLockAfterDDL
	}
	l.session.Output().FlushIfDue()
	given := l.session.Settings()
	if beside.NewRole {
		given = given.Like(setting.Role, new(setting.Values))
	}
	if l.Held() || given.Get("lock_timeout", "0") != "0" || given.Get("statement_timeout", "0") != "0" {
		return l.try(steps, given)
	}
	// CREATE INDEX CONCURRENTLY waits for every older transaction. If its session has the
	// lock that this one awaits, PostgreSQL can't see the cycle. So the wait comes in turns.
	given, err := given.With("lock_timeout", lockTurn)
	if err != nil {
		return err
	}
	for mark := l.session.Output().Position(); ; l.Free() {
		if err := l.try(steps, given); err == nil || pgmsg.AsPgError(err).Code != pgmsg.CodeLockTimeout || !l.session.Output().Rewind(mark) {
			return err
		}
	}
}

func (l *Locks) try(steps []wire.Step, given *setting.Values) error {
	had := l.Held()
	holder := l.holder
	if !had {
		holder = l.session.NewHolder()
		holder.Owe(wire.QuietStep(lockSavepoint))
	}
	for _, name := range lockSettings {
		holder.Owe(wire.QuietStep(given.LocalSQL(name)))
	}
	var output lockOutput
	failure := holder.Run(steps, &output, output.full)
	result := output.Answers
	if output.full() {
		result, failure = nil, pgmsg.PastLimit("bytes of output from a statement with a session's advisory locks", maxLockOutput,
			"The locks that it took are still held. Return fewer rows, as with count(*).")
	}
	l.holder = holder
	if err := l.count(); err != nil {
		if l.Free(); had {
			return l.lose()
		}
		result, failure = nil, cmp.Or(failure, err)
	}
	for _, m := range result {
		if m.Kind() != pgmsg.BindComplete {
			l.session.Output().Pass(m)
		}
	}
	return failure
}

// count ends the holder if it has no lock. Its answer passes the gate, so it
// proves that no later primary had granted one.
func (l *Locks) count() error {
	if !l.holder.Open() {
		return errors.New("shard 0 could not be asked for the lock")
	}
	// A rollback leaves the locks, and drops the settings, snapshot and failure of a statement.
	undo := wire.QuietStep("ROLLBACK TO " + lockSavepoint)
	count, err := l.holder.Ask(undo, wire.QuietStep(CountSQL), undo)
	if err != nil {
		return err
	}
	if string(count.First()) == "0" {
		l.Free()
	}
	return nil
}

// Confirm comes between a transaction's last statement and its commit, if any are held.
func (l *Locks) Confirm() error {
	if l.count() != nil {
		l.session.Output().RetractTag()
		return l.lose()
	}
	return nil
}

// lose ends the session, as the loss of one PostgreSQL would. A client that
// merely retried its transaction would go on without its locks.
func (l *Locks) lose() error {
	l.Free()
	l.session.Output().Terminate(errLocksLost)
	return errLocksLost
}

// Free returns once another session can take the locks, or the holder is lost.
func (l *Locks) Free() {
	if l.Held() && l.holder.Open() {
		l.holder.End()
	}
	l.holder = nil
}
