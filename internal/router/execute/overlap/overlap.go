// Package overlap runs a client's pipeline of writes on all their shards at once, where it would take a round trip at each change of shard.
//
// It only tries. No statement waits long for a lock, so the order in which they take them can cause no deadlock. And unless each changes
// just the rows that it names, all is undone, and the caller runs them one after another. The proof is in journal/decisions/overlap.md.
package overlap

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

const (
	// maxOutputBytes bounds the answers that are held until all are known to stand.
	maxOutputBytes = 16 << 20
	// widest is how many shards work at a time. Each may have wire.WindowBytes waiting in the router.
	widest = 64

	lockTimeout = "lock_timeout"
	// lockPatience outlasts most of PostgreSQL's own locks, such as that for extending a table.
	lockPatience = "5ms"
)

// ErrInSeries says that the statements must run one after another.
var ErrInSeries = errors.New("the statements cannot overlap")

// Write is one execution of a [plan.RowWrite].
type Write struct {
	Place *txn.Place
	// Steps end with its Execute.
	Steps []wire.Step
	Rows  int
	// Before is the router's own answer that precedes its output.
	Before []byte
}

// Try runs the writes that a function prepares, and gives the client their output. No pipeline may be pending.
// If it reports false and no error, the transaction is as it was.
func Try(s *executor.Env, prepare func() ([]Write, error)) (ran bool, err error) {
	held := s.Tx.Shards()
	attempt := func(undo func() error) error {
		writes, err := prepare()
		if err == nil {
			err = run(s, writes)
		}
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

// share is the writes of one shard, and the sink of their output.
type share struct {
	request txn.Request
	// rows has each write's count, and ends the index of its last step.
	rows, ends []int
	// budget is what all the shares may yet hold.
	budget *int

	steps   int
	output  []byte
	answers [][]byte
	// astray says that some write has not changed just its rows.
	astray bool
}

func run(s *executor.Env, writes []Write) error {
	shares, budget := map[int]*share{}, maxOutputBytes
	var shards []int
	for i := range writes {
		at := writes[i].Place
		if shares[at.Shard] == nil {
			shares[at.Shard], shards = newShare(at, &budget), append(shards, at.Shard)
		}
		shares[at.Shard].add(&writes[i])
	}
	restore := wire.QuietStep(s.Settings().LocalSQL(lockTimeout))
	err := s.Co.Run(txn.Fan{
		Shards: shards, Width: func() int { return widest },
		Request: func(shard int) txn.Request {
			r := shares[shard].request
			r.Steps = append(r.Steps, restore)
			return r
		},
		After: func(shard int) error {
			if shares[shard].astray || budget < 0 {
				return ErrInSeries
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	for _, w := range writes {
		answers := &shares[w.Place.Shard].answers
		s.Out.Buffer, *answers = append(append(s.Out.Buffer, w.Before...), (*answers)[0]...), (*answers)[1:]
	}
	s.Progressed()
	return nil
}

func newShare(first *txn.Place, budget *int) *share {
	sh := &share{budget: budget}
	sh.request = txn.Request{
		Steps: []wire.Step{wire.QuietStep(setting.SetSQL(lockTimeout, lockPatience))}, Sink: sh, OutOfOrder: true,
		Catalog: first.Catalog, Scope: first.Scope, Key: first.Key, Footprint: new(first.Footprint), Basis: &owners.Basis{Map: first.Basis.Map},
	}
	return sh
}

func (sh *share) add(w *Write) {
	r := &sh.request
	r.Steps, r.Stores = append(r.Steps, w.Steps...), append(r.Stores, w.Place.Stores...)
	r.Footprint.Add(&w.Place.Footprint)
	r.Basis.Add(&w.Place.Basis.Rows)
	sh.rows, sh.ends = append(sh.rows, w.Rows), append(sh.ends, len(r.Steps)-1)
}

// Take is that of a [pgmsg.Sink].
func (sh *share) Take(m pgmsg.Message, last bool) {
	step, write := sh.steps, len(sh.answers)
	if last {
		sh.steps++
	}
	if step == 0 || write == len(sh.ends) { // which are the router's own
		return
	}
	if *sh.budget -= len(m); *sh.budget >= 0 {
		sh.output = append(sh.output, m...)
	}
	if last && step == sh.ends[write] {
		sh.astray = sh.astray || !bytes.HasSuffix(m.Body(), []byte(" "+strconv.Itoa(sh.rows[write])+"\x00"))
		sh.answers, sh.output = append(sh.answers, sh.output), sh.output[len(sh.output):]
	}
}

// Restart is that of a [pgmsg.Sink].
func (sh *share) Restart() { sh.steps, sh.output, sh.answers, sh.astray = 0, nil, nil, false }
