package session

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// spread is one statement on several shards. It passes on their rows, shard
// after shard, and adds up their counts.
type spread struct {
	s     *session
	plan  *plan.Plan
	place *place
	steps []wire.Step
	// alone says that the statement is its transaction's only one.
	alone bool
	// If they are set, stepsOn gives each shard steps of its own, and sink takes the output.
	stepsOn func(shard int) []wire.Step
	sink    sink
	// cut says that it has set out to take one.
	cut bool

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
	if p.Bulk() {
		return s.runBulk(p, at, steps)
	}
	sql := steps[0].SQL
	steps, err := s.withOneTime(p, at, steps)
	if err != nil {
		return err
	}
	sp := s.newSpread(p, at, steps)
	if err := sp.run(); err != nil {
		return p.Reword(err)
	}
	if p.Kind == plan.DDL {
		s.tx.ddl, s.tx.version = true, at.catalog.Version
		s.outdateCursors()
		if err := cmp.Or(s.compareBranches(p), s.compareStoredTimes(sql)); err != nil {
			return err
		}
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
	start, again := *sp, restarts{began: time.Now()}
	err := sp.runOnCut()
	for sp.cut && fresh && again.allow(s, err) && s.out.rewind(mark) {
		for _, shard := range sp.place.shards {
			s.tx.leave(shard)
		}
		*sp = start
		s.tx.use(sp.place)
		err = sp.runOnCut()
	}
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

func (sp *spread) finish(x *exchange) error {
	sp.shard = x.part.shard
	if err := x.finish(); err != nil {
		return err
	}
	if sp.addUp(); sp.alone && !x.part.wrote {
		sp.s.tx.leave(x.part.shard)
	}
	return nil
}

// addUp follows the output of each shard.
func (sp *spread) addUp() { sp.total, sp.count, sp.first = sp.total+sp.count, 0, false }

// width is how many shards may work at once now. Statements that lock take the
// shards in order, so that they can't deadlock with each other. DDL needs that
// only for shard 0, where a transaction's first takes a lock that all DDL takes.
func (sp *spread) width() int {
	if sp.plan.Kind == plan.DDL && sp.first && !sp.s.tx.ddl || sp.plan.Kind != plan.DDL && sp.plan.Writes {
		return 1
	}
	return maxFanOut
}

func (sp *spread) exchangeFor(shard int) (_ *exchange, err error) {
	s, steps, end := sp.s, slices.Clone(sp.steps), wire.Stay
	if sp.stepsOn != nil {
		steps = sp.stepsOn(shard)
	}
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
	x := s.newExchange(p, steps, end, cmp.Or[sink](sp.sink, sp))
	if x.request.Catalog = sp.place.catalog.Version; !sp.cut {
		x.request.Footprint.Add(&sp.place.footprint)
	}
	return x, nil
}

func (sp *spread) take(m message, _ bool) {
	switch m.kind() {
	case msgBindComplete, msgCloseComplete:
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
		if sp.plan.Tag == "EXPLAIN" && m.kind() == msgDataRow && sp.count == 0 {
			sp.explainRoute()
		}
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
