package session

import (
	"cmp"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// A session's advisory locks are held by a backend of shard 0, in a transaction
// of their own that lasts until the last is freed. It keeps no snapshot and reads
// no table, so its steps are all NoSnapshot, and no change of the schema ends it.

const (
	codeLockTimeout = "55P03"
	// lockTurn is longer than PostgreSQL takes to look for a deadlock.
	lockTurn      = "2s"
	lockSavepoint = "SAVEPOINT locks"
	countLocksSQL = `SELECT pg_catalog.count(*) FROM pg_catalog.pg_locks
		WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()`
)

var (
	// lockSettings are all that the holder takes from the session. Others, such
	// as idle_in_transaction_session_timeout, would end it.
	lockSettings = append([]string{"lock_timeout", "statement_timeout", "client_min_messages", setting.SearchPath}, spellingSettings...)

	errLocksLost = &pgconn.PgError{
		Severity: "FATAL", Code: codeRetry,
		Message: "the session's advisory locks were lost with the primary of shard 0, and the transaction was not applied",
		Hint:    "Connect again, and take the locks again.",
	}
	// Each kind is on another backend, so a session would wait for itself.
	errLocksOfBothKinds = unsupported("holding advisory locks of the session and of a transaction at once is not supported",
		"Use one kind, or use two connections. Dynamic SQL counts as a transaction's lock, since it might take one.")
	// That backend can't see what the transaction has defined.
	errLockAfterDDL = unsupported("a session's advisory lock whose statement reads the catalogs is not supported after DDL in the same transaction",
		"Read the value first, and pass it as a literal or a parameter.")
)

func (s *session) holdsLocks() bool { return s.kept != nil && s.kept.locks != nil }

// runOnLocks runs a statement that takes or frees the session's locks.
func (s *session) runOnLocks(c call) error {
	if s.tx.advisory {
		return errLocksOfBothKinds
	}
	if s.tx.ddl && c.plan.LockUsesSchema {
		return errLockAfterDDL
	}
	s.out.flushIfDue()
	given := s.settings.current
	if s.holdsLocks() || given.Get("lock_timeout", "0") != "0" || given.Get("statement_timeout", "0") != "0" {
		return s.tryOnLocks(c, given)
	}
	// CREATE INDEX CONCURRENTLY waits for every older transaction. If its session has the
	// lock that this one awaits, PostgreSQL can't see the cycle. So the wait comes in turns.
	given, err := given.With("lock_timeout", lockTurn)
	if err != nil {
		return err
	}
	for mark := s.out.position(); ; s.freeLocks() {
		if err := s.tryOnLocks(c, given); err == nil || asPgError(err).Code != codeLockTimeout || !s.out.rewind(mark) {
			return err
		}
	}
}

func (s *session) tryOnLocks(c call, given *setting.Values) error {
	had := s.holdsLocks()
	holder := s.state().locks
	if !had {
		holder = s.newLockHolder()
	}
	for _, name := range lockSettings {
		holder.owed = append(holder.owed, quietStep(given.LocalSQL(name)))
	}
	steps := []wire.Step{quietStep(c.sql)}
	if !c.simple {
		steps = []wire.Step{
			{Op: wire.Bind, SQL: c.sql, ParamTypes: c.types, Values: c.values, Flags: wire.NoSnapshot},
			{Op: wire.Execute, Flags: wire.NoSnapshot},
		}
	}
	var result answers
	x := s.newExchange(holder, steps, wire.Stay, &result)
	x.request.Footprint = footprint.SessionLocks
	failure := x.run()
	s.kept.locks = holder
	if err := s.countLocks(); err != nil {
		if s.freeLocks(); had {
			return s.loseLocks()
		}
		result, failure = nil, cmp.Or(failure, err)
	}
	for _, m := range result {
		if m.kind() != msgBindComplete {
			s.out.pass(m)
		}
	}
	return failure
}

// newLockHolder counts as a writer of shard 0's first key, so that sessions which
// hold or await locks take no more than one key's share of the backends.
func (s *session) newLockHolder() *part {
	return &part{
		open: wire.Open{
			Role: s.client.Role.Name, Begin: "BEGIN ISOLATION LEVEL READ COMMITTED",
			Scope: wire.OneKey, Key: s.fleet.Topology().Shards[0].Start,
		},
		owed: []wire.Step{quietStep(lockSavepoint)},
	}
}

// countLocks ends the holder if it has no lock. Its answer passes the gate, so it
// proves that no later primary had granted one.
func (s *session) countLocks() error {
	holder := s.kept.locks
	if holder.stream == nil {
		return errors.New("shard 0 could not be asked for the lock")
	}
	// A rollback leaves the locks, and drops the settings, snapshot and failure of a statement.
	undo := quietStep("ROLLBACK TO " + lockSavepoint)
	holder.owed = nil
	var count answers
	x := s.newExchange(holder, []wire.Step{undo, quietStep(countLocksSQL), undo}, wire.Stay, &count)
	x.ctx = s.interrupt.life
	if err := x.run(); err != nil {
		return err
	}
	if string(count.first()) == "0" {
		s.freeLocks()
	}
	return nil
}

// confirmLocks comes between a transaction's last statement and its commit.
func (s *session) confirmLocks() error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	if s.countLocks() != nil {
		return s.loseLocks()
	}
	return nil
}

// loseLocks ends the session, as the loss of one PostgreSQL would. A client that
// merely retried its transaction would go on without its locks.
func (s *session) loseLocks() error {
	s.freeLocks()
	s.out.retractTag()
	s.out.report(errLocksLost)
	s.out.flush()
	s.out.broken = true
	return errLocksLost
}

// freeLocks returns once another session can take the locks, or the holder is lost.
func (s *session) freeLocks() {
	if !s.holdsLocks() {
		return
	}
	if holder := s.kept.locks; holder.stream != nil {
		holder.owed = nil
		x := s.newExchange(holder, nil, wire.Rollback, nil)
		x.ctx = s.interrupt.life
		_ = x.run() // a node frees the locks of a stream that is lost
	}
	s.kept.locks = nil
}
