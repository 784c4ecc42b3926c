package scatter

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/wire"
)

// Spread is one execution of such a statement. It is the sink of its own output, unless that is diverted.
type Spread struct {
	s     *executor.Env
	plan  *plan.Plan
	place *txn.Place
	steps []wire.Step
	// alone says that the statement is its transaction's only one.
	alone bool
	// If they are set, stepsOn gives each shard steps of its own, and sink takes the output.
	stepsOn func(shard int) []wire.Step
	sink    pgmsg.Sink
	// cut says that it has set out to take a global snapshot.
	cut bool
	// basis is that of its next requests.
	basis owners.Basis
	// pausesTriggers says that all shards change their rows before any fires its AFTER triggers.
	pausesTriggers bool
	// turns, if set, has the shards in the order in which they do that for each run of their rows.
	turns []int
	// These are the pauses that the latest request's text has gained, if any.
	atSnapshot, beforeTriggers *rewrite.Pausing

	// shard is the one whose output is at hand, and first says that it is the first.
	shard int
	first bool
	// ran says that some shard has had its turn.
	ran bool
	// tag and count are that shard's, and total is the count of those before.
	tag          string
	count, total uint64
	suspended    bool
}

// New returns one that has yet to run.
func New(s *executor.Env, p *plan.Plan, at *txn.Place, steps []wire.Step) *Spread {
	return &Spread{s: s, plan: p, place: at, basis: at.Basis, steps: steps, first: true, alone: s.Alone()}
}

// Divert gives the output to another sink, which may pass some of it on to Take.
func (sp *Spread) Divert(to pgmsg.Sink) { sp.sink = to }

// StepsOn gives each shard steps of its own.
func (sp *Spread) StepsOn(steps func(shard int) []wire.Step) { sp.stepsOn = steps }

// Shard is the one whose output is at hand.
func (sp *Spread) Shard() int { return sp.shard }

// First reports whether that is the first.
func (sp *Spread) First() bool { return sp.first }

// Total is the count of the shards before it.
func (sp *Spread) Total() uint64 { return sp.total }

// Open is Run for steps that only bind a portal, which stays open.
func (sp *Spread) Open() error {
	sp.alone = false
	return sp.Run()
}

// Read reads up to maxRows more rows of such a portal, from the shards that still have some.
// It returns those that may have more, and none once it is ready to Complete.
func (sp *Spread) Read(portal string, unread []int, maxRows uint32) ([]int, error) {
	for sp.tag = "SELECT "; len(unread) > 0; unread = unread[1:] {
		step := wire.Step{Op: wire.Execute, Portal: portal, Flags: sp.place.Flags}
		if maxRows > 0 {
			step.MaxRows = maxRows - uint32(sp.total)
		}
		sp.shard = unread[0]
		if err := sp.s.RunOn(sp.shard, txn.Request{Steps: []wire.Step{step}, Sink: sp, Embedding: sp.place.Embedding, Basis: new(sp.place.OnceOpen())}); err != nil {
			return unread, err
		}
		sp.total, sp.count = sp.total+sp.count, 0
		if sp.suspended { // as it is whenever it has reached the limit
			sp.s.Out.Message(pgmsg.PortalSuspended)
			break
		}
	}
	return unread, nil
}

// Run sends the steps to every shard. It can start over for a stale catalog if it
// has left no trace: no output, and no step on a part that was there before.
func (sp *Spread) Run() error {
	s := sp.s
	s.Out.FlushIfDue()
	mark := s.Out.Position()
	fresh := !slices.ContainsFunc(sp.place.Shards, s.Tx.HasPart) && !s.Tx.Wide()
	if !fresh && sp.plan.Has(effect.Writes) {
		if err := s.Co.ConfirmMap(&sp.basis); err != nil {
			return err
		}
	}
	s.Tx.Use(sp.place)
	start, again := *sp, executor.Restarts{}
	again.Begin()
	err := sp.runOnSnapshot()
	for sp.cut && fresh && again.Allow(s, err) && s.Out.Rewind(mark) {
		for _, shard := range sp.place.Shards {
			s.Tx.Leave(shard)
		}
		*sp = start
		s.Tx.Use(sp.place)
		err = sp.runOnSnapshot()
	}
	if !txn.IsStale(err) {
		s.Progressed()
		return err
	}
	if !fresh && txn.IsMisrouted(err) && sp.traceless() && s.Out.Rewind(mark) {
		return cmp.Or(start.closePortal(), err)
	}
	if !fresh || !s.Out.Rewind(mark) {
		return txn.TooLate(err)
	}
	for _, shard := range sp.place.Shards {
		s.Tx.Leave(shard)
	}
	return err
}

// traceless reports whether the statement has changed nothing, given that a shard has just refused it. A write takes
// its shards in turn, or pauses on all before it changes any row.
func (sp *Spread) traceless() bool {
	return sp.plan.Kind == plan.Query && !sp.place.Opaque && (sp.place.Reads || sp.width() == 1 && !sp.ran)
}

// closePortal frees the name of the statement's portal, which some shards may have bound.
func (sp *Spread) closePortal() error {
	if first := sp.steps[0]; first.Op == wire.Bind && first.Portal != "" {
		return sp.s.Co.Owe(executor.CloseStep(first.Portal))
	}
	return nil
}

// addUp follows the output of each shard.
func (sp *Spread) addUp() { sp.total, sp.count, sp.first, sp.ran = sp.total+sp.count, 0, false, true }

// width is how many shards may work at once now. Statements that lock take the
// shards in order, so that they can't deadlock with each other. DDL needs that
// only for shard 0, where a transaction's first takes a lock that all DDL takes.
func (sp *Spread) width() int {
	switch ddl := sp.plan.Kind == plan.DDL; {
	case ddl && sp.first && !sp.s.Tx.DDL(), !ddl && sp.plan.Has(effect.Writes):
		return 1
	case ddl: // it returns no rows, and its first shards stay locked until the last is done
		const widest = 256
		return min(max(len(sp.s.View.Topology().Machines), txn.MaxFanOut), widest)
	}
	return txn.MaxFanOut
}

func (sp *Spread) fan() txn.Fan {
	return txn.Fan{
		Shards: sp.place.Shards, Width: sp.width, Request: sp.request, Turns: sp.turns,
		Before: func(shard int) {
			if sp.shard = shard; sp.pausesTriggers { // each shard has several turns
				sp.first = shard == sp.place.Shards[0]
			}
		},
		After: func(int) error { sp.addUp(); return nil },
	}
}

// whole is as in a [txn.Request].
func (sp *Spread) whole() bool { return sp.place.Reads && sp.alone }

func (sp *Spread) request(shard int) txn.Request {
	at := sp.place
	r := txn.Request{
		Steps: sp.steps, Last: sp.alone, Sink: cmp.Or[pgmsg.Sink](sp.sink, sp), Embedding: at.Embedding, Catalog: at.Catalog, Basis: &sp.basis,
		Scope: wire.ManyShards, Whole: sp.whole(), NeverIdle: sp.alone && !at.Reads,
	}
	if sp.stepsOn != nil {
		r.Steps = sp.stepsOn(shard)
	}
	if sp.pausesTriggers {
		r.Steps = sp.withTriggerPause(shard, r.Steps)
	}
	if sp.plan.Kind == plan.Maintenance && !sp.s.Tx.InBlock() {
		r.Steps = slices.Clone(r.Steps)
		r.Outside, r.End, r.Steps[0].Flags = true, wire.Commit, wire.Maintenance
	}
	if !sp.cut {
		r.Footprint = &at.Footprint
		if r.Whole && sp.plan.Tag == "SELECT" && sp.s.Lookups.Narrowed() { // a node runs such a request as cheaply as a read by key
			r.End, r.OnlyReads = wire.Commit, true
		}
	}
	return r
}

// Take is that of a [pgmsg.Sink].
func (sp *Spread) Take(m pgmsg.Message, _ bool) {
	switch m.Kind() {
	case pgmsg.BindComplete, pgmsg.CloseComplete:
	case pgmsg.CommandComplete:
		sp.tag = string(bytes.TrimSuffix(m.Body(), []byte{0}))
		sp.takeCount()
	case pgmsg.PortalSuspended:
		sp.suspended = true
	case pgmsg.RowDescription:
		if sp.first {
			sp.s.Out.Pass(m)
		}
	default:
		if sp.plan.Tag == "EXPLAIN" && m.Kind() == pgmsg.DataRow && sp.count == 0 {
			sp.explainRoute()
		}
		// Every shard says the same about DDL and maintenance.
		if sp.first || sp.plan.Kind != plan.DDL && sp.plan.Kind != plan.Maintenance {
			sp.s.Out.Pass(m)
		}
		if m.Kind() == pgmsg.DataRow && sp.plan.Kind == plan.Query {
			sp.count++
		}
	}
}

// takeCount leaves a space in the place of a tag's count.
func (sp *Spread) takeCount() {
	if sp.plan.Kind != plan.Query {
		return
	}
	start := strings.LastIndexByte(sp.tag, ' ') + 1
	if count, err := strconv.ParseUint(sp.tag[start:], 10, 64); err == nil {
		sp.tag, sp.count = sp.tag[:start], count
	}
}

// Restart is that of a [pgmsg.Sink].
func (sp *Spread) Restart() { sp.count, sp.suspended = 0, false }

// Complete gives the client the statement's tag.
func (sp *Spread) Complete() {
	if sp.tag != "" && sp.tag[len(sp.tag)-1] == ' ' {
		sp.tag += strconv.FormatUint(sp.total, 10)
	}
	sp.s.Out.Tag(sp.tag)
}
