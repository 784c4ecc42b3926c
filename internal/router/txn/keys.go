package txn

import (
	"encoding/json"
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// TakeKeys returns values for a shard key from the router's stock, or nil if the session must draw them itself.
func (co *Coordinator) TakeKeys(order sequence.Order) ([][]byte, error) {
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

// FollowSetvals is shown each statement, for outdateKeys.
func (tx *transaction) FollowSetvals(p *plan.Plan) {
	t := &tx.levels
	t.BarsInserts = t.BarsInserts || p.Has(effect.BarsInserts)
	t.SetsUnderLock = t.SetsUnderLock || t.BarsInserts && p.HasAny(effect.SetsSequence, effect.SetsHomeSequence)
}

// outdateKeys comes before a commit. PostgreSQL draws an insert's values once it has the table's lock, but a router draws them first.
// So a transaction that has set a sequence under such a lock ends as DDL if a write is waiting. That names the tables that it has locked.
// Their shards then refuse each insert that was planned before, and its router draws again.
func (co *Coordinator) outdateKeys() error {
	tx := &co.Tx
	if !tx.levels.SetsUnderLock || co.View.Map().Shards() == 1 || co.readOnlyForGood() {
		return nil
	}
	if err := co.Flush(); err != nil {
		return err
	}
	waiting, err := co.AskEach("SELECT 1 FROM pg_catalog.pg_lock_status() WHERE NOT granted AND mode OPERATOR(pg_catalog.=) 'RowExclusiveLock' LIMIT 1")
	if tx.ending = err != nil; tx.ending || !slices.ContainsFunc(waiting, func(rows pgmsg.Answers) bool { return rows.First() != nil }) {
		return err
	}
	under, basis := co.Catalog(), owners.Basis{Map: co.View.Map(), Rows: owners.Rows{Use: owners.Whichever}}
	nothing := Request{Steps: []wire.Step{{Op: wire.Query, SQL: "SELECT", Flags: wire.DDL | wire.Writes}}, Catalog: under, Basis: &basis, Scope: wire.ManyShards}
	for _, shards := range [][]int{{0}, co.AllShards()[1:]} { // all DDL takes its turn on shard 0
		if err := co.Run(Fan{Shards: shards, Request: func(int) Request { return nothing }}); err != nil {
			if tx.ending = true; IsStale(err) {
				return TooLate(err)
			}
			return err
		}
	}
	tx.Define(under.Version)
	return nil
}

// These stand for sequences whose names are not known. See 07_sequences_recalled.sql in node/schema.
const anyInterleaved, anyAtHome = "*", "+"

// maxDrawnBefore bounds the sequences that a session remembers. It keeps the latest.
const maxDrawnBefore = 64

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

// rememberDraws comes at the end of a transaction, whose backends then forget theirs. It keeps only the sequences whose names are known.
func (co *Coordinator) rememberDraws() {
	for _, name := range co.Tx.levels.Drawn {
		if name != "" && name != anyInterleaved && name != anyAtHome && !slices.Contains(co.drawnBefore, name) {
			co.drawnBefore = append(co.drawnBefore[max(len(co.drawnBefore)+1-maxDrawnBefore, 0):], name)
		}
	}
}

// DiscardDraws is for DISCARD SEQUENCES.
func (co *Coordinator) DiscardDraws() { co.drawnBefore, co.Tx.levels.Drawn = nil, nil }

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
	if x.co.drawnBefore != nil && x.has(wire.Recalls) {
		x.listSequences("zoneproof.drawn_before", x.co.drawnBefore)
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
