package txn

import (
	"bytes"
	"errors"
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// errPaused ends the first call of finish, for a request whose statement has paused.
var errPaused = errors.New("the statement has paused")

// RunPaused is Run on a global snapshot, for a statement from rewrite.Pause. All shards take their snapshots
// and pause, and then go on one after another.
func (co *Coordinator) RunPaused(f Fan, rows *footprint.Footprint, whole bool) error {
	sinks := make(map[int]pgmsg.Sink, len(f.Shards))
	round, err := (&reader{co: co, shards: f.Shards, rows: rows, whole: whole, request: func(shard int) Request {
		r := f.Request(shard)
		sinks[shard], r.Sink = r.Sink, new(pgmsg.Answers)
		return r
	}}).take(true)
	for i := 0; err == nil && i < len(round); i++ {
		if err = f.resume(round[i], sinks[round[i].part.shard]); err != nil {
			_ = round[i+1:].Skip() // the client gets the first error
		}
	}
	return f.fireTriggers(err)
}

// fireTriggers has the statements that have paused before their triggers go on, one after another, and so after each round of
// their cascades. None ends before all can, which keeps their output in order. After any error they fail.
func (f *Fan) fireTriggers(err error) error {
	if err == nil {
		err = f.takeTurns()
	}
	for len(f.changed) > 0 {
		round := f.changed
		cascades := slices.ContainsFunc(round, func(x *exchange) bool { return x.standing.Again })
		f.changed = nil
		for _, x := range round {
			switch {
			case err != nil:
				x.resume(true)
				x.sink = nil
				_ = x.finish() // the client gets the first error
			case cascades && !x.standing.Again:
				f.changed = append(f.changed, x)
			default:
				x.resume(false)
				f.before(x.part.shard)
				err = f.finish(x)
			}
		}
	}
	return err
}

// takeTurns gives each shard the levels that the turns before have reached, so that what its triggers draw lies beyond those.
func (f *Fan) takeTurns() error {
	for _, shard := range f.Turns {
		i := slices.IndexFunc(f.changed, func(x *exchange) bool { return x.part.shard == shard })
		if i < 0 {
			return errRanUnpaused
		}
		x := f.changed[i]
		f.changed = slices.Delete(f.changed, i, i+1)
		x.resume(false, x.co.Tx.levels.Owed(&x.co.levels, shard, x.request.Steps)...)
		f.before(shard)
		if err := f.finish(x); err != nil {
			return err
		}
	}
	return nil
}

// resume lets a shard's statement go on. One that PostgreSQL saw could match no row has ended already.
func (f *Fan) resume(x *exchange, to pgmsg.Sink) error {
	if x.standing == nil {
		return errRanUnpaused
	}
	f.before(x.part.shard)
	for _, m := range *x.sink.(*pgmsg.Answers) {
		to.Take(m, false)
	}
	if !x.paused {
		return f.after(x.part.shard)
	}
	x.sink = to
	x.resume(false)
	return f.finish(x)
}

var errRanUnpaused = errors.New("a shard did not wait for the others")

// resume must be followed by finish.
func (x *exchange) resume(skip bool, levels ...wire.Level) {
	x.paused, x.opens = false, false
	x.part.stream.Resume(skip, levels...)
}

// rowsChanged drops a statement's output, and notes whether its tag counts any rows.
type rowsChanged bool

func (r *rowsChanged) Restart() {}

func (r *rowsChanged) Take(m pgmsg.Message, _ bool) {
	if m.Kind() == pgmsg.CommandComplete && !bytes.HasSuffix(m.Body(), []byte(" 0\x00")) {
		*r = true
	}
}
