package session

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// maxTrialBytes bounds the output that is held until a trial has passed.
const maxTrialBytes = 1 << 20

var errRanUnpaused = errors.New("a shard did not wait for the others")

// runOnCut runs the steps so that they see all of each commit or none.
func (sp *spread) runOnCut() error {
	s, p := sp.s, sp.plan
	switch {
	case len(sp.place.shards) < 2 || p.Kind != plan.Query || p.Tag == "EXPLAIN" || sp.stepsOn != nil,
		!p.Writes && s.readsReplicas(sp.alone):
		return sp.runInOrder()
	case p.Tag != "SELECT":
		return sp.runPaused()
	case !p.Writes && (len(sp.steps) > 1 || sp.steps[0].Op == wire.Query):
		if passed, err := sp.try(); passed || err != nil {
			return err
		}
	}
	return sp.bindFirst()
}

func (sp *spread) runInOrder() error {
	return sp.s.fanOut(sp.place.shards, sp.width, sp.exchangeFor, sp.finish)
}

// heldOutput is one shard's output during a trial.
type heldOutput struct {
	answers
	part  *part
	bytes *int
}

func (h *heldOutput) take(m message, last bool) {
	if *h.bytes += len(m); *h.bytes <= maxTrialBytes {
		h.answers.take(m, last)
	} else {
		h.part.stream.Cancel()
	}
}

// try runs a SELECT to its end, and passes on its rows if its snapshots were a cut.
func (sp *spread) try() (passed bool, err error) {
	s, size := sp.s, 0
	t := s.newTrial(sp.place.shards)
	// One that turns out too large ends its parts, so it must be all that they have done.
	if t == nil || !sp.alone {
		return false, nil
	}
	err = s.fanOut(sp.place.shards, sp.width, func(shard int) (*exchange, error) {
		x, err := sp.exchangeFor(shard)
		if err == nil {
			x.sink = &heldOutput{part: x.part, bytes: &size}
			t.add(x)
		}
		return x, err
	}, func(x *exchange) error {
		err := x.finish()
		if err == nil {
			s.tx.leave(x.part.shard)
		}
		return err
	})
	if size > maxTrialBytes {
		s.tx.leaveAll()
		return false, nil
	}
	if err != nil || !t.passed() {
		return false, err
	}
	for _, x := range t.round {
		sp.shard = x.part.shard
		for _, m := range x.sink.(*heldOutput).answers {
			sp.take(m, false)
		}
		sp.addUp()
	}
	return true, nil
}

// bindFirst takes a cut with the Bind of a SELECT, and then runs the rest of the steps.
func (sp *spread) bindFirst() error {
	bind, rest := sp.steps[0], sp.steps[1:]
	if bind.Op == wire.Query {
		bind.Op, bind.Values = wire.Bind, bindValues(nil, nil)
		rest = []wire.Step{{Op: wire.DescribePortal}, {Op: wire.Execute, Flags: bind.Flags}}
	}
	sp.cut = true
	if err := sp.s.bindOnCut(sp.place, sp.place.shards, bind, sp.place.reads && sp.alone); err != nil || len(rest) == 0 {
		return err
	}
	sp.steps = rest
	return sp.runInOrder()
}

// bindOnCut opens a portal on each shard. That of a SELECT keeps the snapshot of its Bind.
func (s *session) bindOnCut(at *place, shards []int, bind wire.Step, whole bool) error {
	c := cutting{s: s, shards: shards, rows: &at.footprint, snapshot: func(shard int) (_ *exchange, err error) {
		own := bind
		if own.ParamTypes, err = s.typesFor(shard, bind.ParamTypes); err != nil {
			return nil, err
		}
		p := s.join(&place{shard: shard, scope: wire.ManyShards}, whole)
		x := s.newExchange(p, []wire.Step{closeStep(bind.Portal), own}, wire.Stay, nil)
		x.request.Catalog = at.catalog.Version
		return x, nil
	}}
	_, err := c.take()
	return err
}

// runPaused runs a statement that has no snapshot until it runs. All shards take theirs and
// pause, and then go on one after another.
func (sp *spread) runPaused() error {
	s, pausing := sp.s, plan.Pause(sp.steps[0].SQL)
	if pausing == nil || !s.fleet.CanPause(sp.place.shards) {
		return sp.runInOrder()
	}
	sp.cut, sp.steps = true, slices.Clone(sp.steps)
	sp.steps[0].SQL = pausing.SQL
	if sp.steps[0].Op == wire.Bind { // an earlier round may have left it
		sp.steps = append(sp.steps, closeStep(sp.steps[0].Portal))
	}
	c := cutting{s: s, shards: sp.place.shards, rows: &sp.place.footprint, pauses: true, snapshot: func(shard int) (*exchange, error) {
		x, err := sp.exchangeFor(shard)
		if err == nil {
			x.sink = new(answers)
		}
		return x, err
	}}
	round, err := c.take()
	for i := 0; err == nil && i < len(round); i++ {
		if err = sp.resume(round[i]); err != nil {
			_ = skipPaused(round[i+1:]) // the client gets the first error
		}
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Position != 0 {
		moved := *e
		moved.Position = pausing.Position(e.Position)
		return &moved
	}
	return err
}

// resume lets a shard's statement go on. One that PostgreSQL saw could match no row has ended already.
func (sp *spread) resume(x *exchange) error {
	if x.standing == nil { // its primary is of 0.1.0 after all
		return errRanUnpaused
	}
	to := cmp.Or[sink](sp.sink, sp)
	sp.shard = x.part.shard
	for _, m := range *x.sink.(*answers) {
		to.take(m, false)
	}
	if !x.paused {
		sp.addUp()
		return nil
	}
	x.sink = to
	x.resume(false)
	return sp.finish(x)
}

// resume must be followed by finish.
func (x *exchange) resume(skip bool) {
	x.paused, x.opens = false, false
	x.part.stream.Resume(skip)
}

// skipPaused ends the statements that have paused, with no effect.
func skipPaused(round []*exchange) (first error) {
	paused := slices.DeleteFunc(slices.Clone(round), func(x *exchange) bool { return !x.paused })
	for _, x := range paused {
		x.sink = new(rowsChanged)
		x.resume(true)
	}
	for _, x := range paused {
		first = cmp.Or(first, x.finish())
		if *x.sink.(*rowsChanged) && x.request.Steps[x.owed].Flags&wire.Writes != 0 {
			x.part.close()
			first = cmp.Or(first, errRanUnpaused)
		}
	}
	return first
}

// rowsChanged drops a statement's output, and notes whether its tag counts any rows.
type rowsChanged bool

func (r *rowsChanged) restart() {}

func (r *rowsChanged) take(m message, _ bool) {
	if m.kind() == msgCommandComplete && !bytes.HasSuffix(m.body(), []byte(" 0\x00")) {
		*r = true
	}
}
