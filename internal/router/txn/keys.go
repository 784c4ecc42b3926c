package txn

import (
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// TakeKeys returns values for a shard key from the router's stock, or nil if the session must draw them itself.
func (co *Coordinator) TakeKeys(order sequence.Order) ([][]byte, error) {
	co.Tx.drawsBeside(nil)
	return co.levels.Stock.Take(co.Interrupt.Ctx, order)
}

// ExpectDraws comes before any other statement that may use a sequence of shard 0's.
func (co *Coordinator) ExpectDraws(p *plan.Plan) {
	co.Tx.levels.Rivalry.Begin(&co.levels.Stock, p.Has(effect.SetsHomeSequence) && co.View.Map().Shards() > 1)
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
// So a transaction that has set a sequence under such a lock ends as DDL, which names the tables that it has locked.
// Their shards then refuse each insert that was planned before, and its router draws again.
func (co *Coordinator) outdateKeys() error {
	tx := &co.Tx
	if !tx.levels.SetsUnderLock || co.View.Map().Shards() == 1 || co.readOnlyForGood() {
		return nil
	}
	if err := co.Flush(); err != nil {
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

// drawsBeside notes a draw on one backend, of which currval and lastval know nothing on the others.
func (tx *transaction) drawsBeside(drawing *part) {
	for _, p := range tx.parts {
		p.outdrawn = p.outdrawn || p.drew && p != drawing
	}
	tx.levels.DrewApart = tx.levels.DrewApart || !slices.Contains(tx.parts, drawing)
}

// followDraws tells a node if what its backend remembers of sequences may not be the session's last values.
func (x *exchange) followDraws() {
	p, tx := x.part, &x.co.Tx
	drew := tx.levels.DrewApart || slices.ContainsFunc(tx.parts, func(other *part) bool { return other.drew })
	if (p.outdrawn || drew && !p.drew) && x.has(wire.Recalls|wire.ShowsSQL) {
		x.request.Steps = slices.Clone(x.request.Steps)
		for i := range x.request.Steps {
			x.request.Steps[i].Flags |= wire.Outdrawn
			if !p.outdrawn && x.request.Steps[i].MayDraw() {
				break
			}
		}
	}
	if slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.MayDraw() }) {
		tx.drawsBeside(p)
		p.drew = true
	}
}
