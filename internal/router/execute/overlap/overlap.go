// Package overlap runs a client's pipeline on all its shards at once, where it would take a round trip at each change of shard.
//
// It only tries. Unless the outcome is proved to be one that the statements could have had one after another, all is undone,
// and the caller runs them so. That leaves every error and every wait for a lock to the usual path. The proofs are in journal/decisions/overlap.md.
package overlap

import (
	"errors"
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

const (
	lockTimeout = "lock_timeout"
	// lockPatience is too short for a deadlock, and outlasts most of PostgreSQL's own locks, such as that for extending a table.
	lockPatience = "5ms"
	// mostQuickReads by unique keys take a shard a few milliseconds.
	mostQuickReads = 250
)

// ErrInSeries says that the statements must run one after another.
var ErrInSeries = errors.New("the statements cannot overlap")

// Statement is one execution, on one shard.
type Statement struct {
	Place *txn.Place
	// Steps end with its Execute.
	Steps []wire.Step
	// Rows is how many a write must change.
	Rows int
	// Before is the router's own answer that precedes its output.
	Before []byte
}

// Writes runs some that have [plan.NamedRows], and gives the client their output. No pipeline may be pending.
// If it reports false and no error, the transaction is as it was before prepare.
func Writes(s *executor.Env, prepare func() ([]Statement, error)) (ran bool, err error) {
	held := s.Tx.Shards()
	attempt := func(undo func() error) error {
		err := write(s, prepare)
		if ran = err == nil; ran {
			return nil
		}
		for _, shard := range s.Tx.Shards() {
			if !slices.Contains(held, shard) {
				s.Tx.Leave(shard)
			}
		}
		if slices.ContainsFunc(held, func(shard int) bool { return !s.Tx.IsOpen(shard) }) {
			return err
		}
		return undo()
	}
	if len(held) == 0 {
		err = attempt(func() error { return nil })
	} else {
		err = s.Co.Tentatively(attempt)
	}
	if txn.IsStale(err) {
		err = txn.TooLate(err)
	}
	return ran, err
}

func write(s *executor.Env, prepare func() ([]Statement, error)) error {
	statements, err := prepare()
	if err != nil {
		return err
	}
	d, restore := divide(statements, wire.QuietStep(setting.SetSQL(lockTimeout, lockPatience))), wire.QuietStep(s.Settings().LocalSQL(lockTimeout))
	if err = d.run(s, func(r *txn.Request) { r.Steps, r.OutOfOrder = append(r.Steps, restore), true }); err == nil {
		d.answer(s)
	}
	return err
}

// Reads is Writes for queries that have no effect, and are all of their transaction. They read one global snapshot (rule 20).
// Unique says that each reads one row at most, so that shards which are being written may hold their replies meanwhile.
func Reads(s *executor.Env, unique bool, prepare func() ([]Statement, error)) (ran bool) {
	defer s.Tx.LeaveAll()
	statements, err := prepare()
	if err != nil {
		return false
	}
	d, quick := divide(statements), unique
	for _, sh := range d.shares {
		quick = quick && len(sh.ends) <= mostQuickReads
	}
	passed, err := s.Co.Trial(d.shards(), true, quick, func() error {
		return d.run(s, func(r *txn.Request) {
			r.Scope, r.Key, r.End, r.Whole, r.OnlyReads, r.Full = wire.ManyShards, 0, wire.Commit, true, true, d.full
		})
	})
	if ran = passed && err == nil; ran {
		d.answer(s)
	}
	return ran
}
