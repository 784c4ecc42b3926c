package session

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// maxFanOut is how many shards work on one statement at a time. Each of them
// may have wire.WindowBytes waiting in the router.
const maxFanOut = 16

// spread is one statement on several shards. It passes on their rows, shard
// after shard, and adds up their counts.
type spread struct {
	s     *session
	plan  *plan.Plan
	place *place
	steps []wire.Step
	// alone says that the statement is its transaction's only one.
	alone bool

	// shard is the one whose output is at hand, and first says that it is the first.
	shard int
	first bool
	// tag and count are that shard's, and total is the count of those before.
	tag          string
	count, total uint64
	suspended    bool
}

func (s *session) newSpread(p *plan.Plan, at *place, steps []wire.Step) *spread {
	return &spread{s: s, plan: p, place: at, steps: steps, first: true, alone: s.lastStatement() && !s.tx.inBlock() && len(s.tx.parts) == 0}
}

// lastStatement reports whether the transaction ends with the running command.
func (s *session) lastStatement() bool {
	return !s.tx.explicit && (s.next() == msgSync || s.next() == endOfQuery)
}

// spread runs a statement to its end on each of its shards.
func (s *session) spread(p *plan.Plan, at *place, steps []wire.Step) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	sp := s.newSpread(p, at, steps)
	if err := sp.run(); err != nil {
		return err
	}
	if p.Kind == plan.DDL {
		s.tx.ddl, s.tx.version = true, at.catalog.Version
		if !s.lastStatement() {
			if err := s.loadOwnCatalog(at.catalog.Version); err != nil {
				return err
			}
		}
	}
	sp.complete()
	return nil
}

// run sends the steps to every shard. It can start over for a stale catalog if it
// has left no trace: no output, and no step on a part that was there before.
func (sp *spread) run() error {
	s := sp.s
	s.out.flushIfDue()
	mark := s.out.position()
	fresh := !slices.ContainsFunc(sp.place.shards, func(shard int) bool { return s.tx.part(shard) != nil })
	s.tx.use(sp.place)
	err := sp.fanOut()
	if !isStale(err) {
		s.retries = 0
		return err
	}
	if !fresh || !s.out.rewind(mark) {
		return errSchemaChanged
	}
	for _, shard := range sp.place.shards {
		s.tx.leave(shard)
	}
	return err
}

func (sp *spread) fanOut() error {
	var running []*exchange
	for waiting := sp.place.shards; len(waiting)+len(running) > 0; sp.first = false {
		for ; len(waiting) > 0 && len(running) < sp.width(); waiting = waiting[1:] {
			x, err := sp.exchangeFor(waiting[0])
			if err != nil {
				sp.drain(running)
				return err
			}
			x.start()
			running = append(running, x)
		}
		x := running[0]
		running, sp.shard = running[1:], x.part.shard
		if err := x.finish(); err != nil {
			sp.drain(running)
			return err
		}
		sp.total, sp.count = sp.total+sp.count, 0
		if sp.alone && !x.part.wrote {
			sp.s.tx.leave(x.part.shard)
		}
	}
	return nil
}

// width is how many shards may work at once now. Statements that lock take the
// shards in order, so that they can't deadlock with each other. DDL needs that
// only for shard 0, where it takes a lock that all DDL takes.
func (sp *spread) width() int {
	if sp.plan.Kind == plan.DDL && sp.first || sp.plan.Kind != plan.DDL && sp.plan.Writes {
		return 1
	}
	return maxFanOut
}

func (sp *spread) exchangeFor(shard int) (_ *exchange, err error) {
	s, steps, end := sp.s, slices.Clone(sp.steps), wire.Stay
	if steps[0].ParamTypes, err = s.typesFor(shard, steps[0].ParamTypes); err != nil {
		return nil, err
	}
	var p *part
	if sp.plan.Kind == plan.Maintenance && !s.tx.inBlock() {
		p, end = s.outsider(shard), wire.Commit
		p.open.Scope, steps[0].Flags = wire.ManyShards, wire.Maintenance
	} else {
		p = s.join(&place{shard: shard, scope: wire.ManyShards}, sp.place.reads && sp.alone)
	}
	if sp.alone && !sp.place.reads {
		p.open.IdleLockTimeout = 0 // it is idle only while other shards work
	}
	x := s.newExchange(p, steps, end, sp)
	x.request.Catalog = sp.place.catalog.Version
	return x, nil
}

// drain ends the requests that are still running after another has failed.
func (sp *spread) drain(running []*exchange) {
	for _, x := range running {
		// With a savepoint, a cancel might hit the step that makes it on this part.
		if x.part.stream != nil && len(sp.s.tx.savepoints) == 0 {
			x.part.stream.Cancel()
		}
	}
	for _, x := range running {
		x.sink, x.opens = nil, false
		_ = x.finish() // the client gets the first error, and a lost part voids the transaction
	}
}

func (sp *spread) take(m message, _ bool) {
	switch m.kind() {
	case msgBindComplete:
	case msgCommandComplete:
		sp.tag = string(bytes.TrimSuffix(m.body(), []byte{0}))
		sp.takeCount()
	case msgPortalSuspended:
		sp.suspended = true
	case msgRowDescription:
		if sp.first {
			sp.s.out.pass(m)
		}
	default:
		sp.s.translateRow(sp.shard, m, sp.place.embedding)
		// Every shard says the same about DDL and maintenance.
		if sp.first || sp.plan.Kind != plan.DDL && sp.plan.Kind != plan.Maintenance {
			sp.s.out.pass(m)
		}
		if m.kind() == msgDataRow && sp.plan.Kind == plan.Query {
			sp.count++
		}
	}
}

// takeCount leaves a space in the place of a tag's count.
func (sp *spread) takeCount() {
	if sp.plan.Kind != plan.Query {
		return
	}
	start := strings.LastIndexByte(sp.tag, ' ') + 1
	if count, err := strconv.ParseUint(sp.tag[start:], 10, 64); err == nil {
		sp.tag, sp.count = sp.tag[:start], count
	}
}

func (sp *spread) restart() { sp.count, sp.suspended = 0, false }

func (sp *spread) complete() {
	if sp.tag != "" && sp.tag[len(sp.tag)-1] == ' ' {
		sp.tag += strconv.FormatUint(sp.total, 10)
	}
	sp.s.out.tag(sp.tag)
}
