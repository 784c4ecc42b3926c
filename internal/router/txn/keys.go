package txn

import (
	"encoding/json"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// TakeKeys returns values for a shard key from the router's stock, and when they were asked for.
// They are nil if the session must draw them itself.
func (co *Coordinator) TakeKeys(order sequence.Order) ([][]byte, waits.Moment, error) {
	co.Tx.drawsBeside(nil, order.Sequence)
	co.Tx.levels.TakesKeys = true
	defer func() { co.Tx.levels.TakesKeys = false }()
	return co.levels.Stock.Take(co.Interrupt.Ctx, order)
}

// ExpectDraws comes before any other statement that may use a sequence of shard 0's.
func (co *Coordinator) ExpectDraws(p *plan.Plan) {
	co.Tx.levels.Rivalry.Begin(&co.levels.Stock, p.Has(effect.SetsHomeSequence) && co.View.Map().Shards() > 1)
}

// MayHoldSequence reports whether the part on shard 0 may have locked a sequence from which a query draws.
// On another backend, that query would queue behind any DDL that waits for the part.
func (co *Coordinator) MayHoldSequence(p *plan.Plan) bool {
	home := co.Tx.part(0)
	return p.Has(effect.UsesHomeSequence) && home != nil && home.drew && co.Tx.levels.Rivalry.Begun()
}

// OutlastKeys follows a statement that may have set one.
func (co *Coordinator) OutlastKeys() { co.Tx.levels.Rivalry.Outlast() }

const barredSQL = `SELECT DISTINCT object_names[1], object_names[2]
	FROM pg_catalog.pg_lock_status(), pg_catalog.pg_identify_object_as_address('pg_catalog.pg_class'::pg_catalog.regclass, relation, 0)
	WHERE pid OPERATOR(pg_catalog.=) zoneproof.backend_pid() AND relation IS NOT NULL AND type OPERATOR(pg_catalog.=) 'table'
		AND mode OPERATOR(pg_catalog.=) ANY ('{ShareLock,ShareRowExclusiveLock,ExclusiveLock,AccessExclusiveLock}')`

// AnnounceResets comes before each statement runs. PostgreSQL draws an insert's values once it has the table's lock, but a router
// draws them first. So before a transaction may set a sequence under such a lock, it names its tables to every shard.
// Those then refuse what was drawn before it set its last, however the transaction ends, and its router draws again.
func (co *Coordinator) AnnounceResets(p *plan.Plan) error {
	t := &co.Tx.levels
	if p.Kind == plan.DDL || p.Has(effect.BarsInserts) {
		t.BarsInserts = true
		return nil
	}
	if !t.BarsInserts || !p.HasAny(effect.SetsSequence, effect.SetsHomeSequence) {
		return nil
	}
	if err := co.Flush(); err != nil || len(co.Tx.parts) < 2 || co.Tx.part(0) == nil {
		return err
	}
	var answers pgmsg.Answers
	step := OwnStep(barredSQL)
	step.Flags = wire.NoSnapshot
	if err := co.newExchange(co.Tx.part(0), []wire.Step{step}, wire.Stay, &answers).run(); err != nil {
		return err
	}
	var tables []string
	for _, row := range answers.Rows() {
		tables = append(tables, pgsql.Qualified(string(row[0]), string(row[1])))
	}
	var err error
	if tables != nil {
		t.Resets, err = true, co.tellResets(tables)
	}
	t.BarsInserts = err != nil
	return err
}

// endResets comes before a commit, which frees the shards' locks at different times. What is drawn once the first is free must suit them all.
func (co *Coordinator) endResets() error {
	defers := func(r catalog.Relation) bool {
		return slices.ContainsFunc(r.Hooks, func(h catalog.Hook) bool { return h.Deferrable })
	}
	if !co.Tx.levels.Resets || slices.ContainsFunc(co.Catalog().Relations, defers) { // a trigger may yet call setval
		return nil
	}
	if err := co.Flush(); err != nil {
		return err
	}
	err := co.tellResets(nil)
	co.Tx.ending = err != nil
	return err
}

// tellResets ends them if it is given no tables.
func (co *Coordinator) tellResets(tables []string) error {
	return co.onEach(slices.Clone(co.Tx.parts), func(p *part) *exchange {
		x := co.newExchange(p, nil, wire.Stay, nil)
		x.request.Resets, x.request.EndsResets = tables, tables == nil
		return x
	})
}

// These stand for sequences whose names are not known. See 07_sequences_recalled.sql in node/schema.
const anyInterleaved, anyAtHome = "*", "+"

// drawsBeside notes draws on one backend, of which currval and lastval know nothing on the others. The name "" concerns only lastval.
func (tx *transaction) drawsBeside(drawing *part, sequences ...string) {
	add := func(list *[]string) {
		for _, name := range sequences {
			if !slices.Contains(*list, name) {
				*list = append(*list, name)
			}
		}
	}
	for _, p := range tx.parts {
		if p.drew && p != drawing {
			add(&p.outdrawn)
		}
	}
	add(&tx.levels.Drawn)
}

// DiscardDraws is for DISCARD SEQUENCES.
func (co *Coordinator) DiscardDraws() { co.Tx.levels.Drawn = nil }

// listSequences gives a setting some names before the request's own steps.
func (x *exchange) listSequences(setting string, names []string) {
	list, _ := json.Marshal(names) // strings always encode
	x.request.Steps = slices.Insert(slices.Clone(x.request.Steps), x.owed, wire.QuietStep(localSQL(setting, string(list))))
	x.owed++
	x.spareUnnamed()
}

// followDraws tells a node of the sequences whose last values its backend may not have.
func (x *exchange) followDraws() {
	p, tx, r := x.part, &x.co.Tx, &x.request
	if x.opens && p.drew { // it is being sent again
		return
	}
	if names := terse.Choose(p.drew, p.outdrawn, tx.levels.Drawn); names != nil && x.has(wire.Recalls|wire.ShowsSQL) {
		x.listSequences("zoneproof.drawn_elsewhere", names)
		for i := x.owed; i < len(r.Steps); i++ {
			if r.Steps[i].Flags |= wire.Outdrawn; !p.drew && r.Steps[i].MayDraw() {
				break
			}
		}
	}
	for i := range r.Steps {
		step, unnamed := &r.Steps[i], ""
		switch {
		case !step.MayDraw():
			continue
		case step.Flags&wire.DrawsUnnamed != 0:
			unnamed = anyInterleaved
		case p.shard == 0 && tx.part(0) != p && step.Op == wire.Execute && !tx.levels.TakesKeys:
			unnamed = anyAtHome
		}
		tx.drawsBeside(p, unnamed)
		tx.drawsBeside(p, step.Sequences...)
		p.drew = true
	}
}
