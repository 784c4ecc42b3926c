package txn

import (
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// Isolate comes before each statement, and may make its transaction wide. It is then CheckIsolation, but for a dump. That is a REPEATABLE READ block
// whose first statement is zoneproof.begin_dump(). It takes a cut of all shards (rule 20), and may only copy
// whole tables from it: a global index, for one, is swept with no regard for an old cut.
func (s *snapshots) Isolate(p *plan.Plan, at *Place) error {
	co := s.co
	tx := &co.Tx
	if err := tx.checkGrowth(at); err != nil {
		return err
	}
	tx.dumps = tx.dumps || p.BeginsDump()
	switch dumping := s.dumped != nil && s.dumped == tx.part(0); {
	case p.Has(effect.CopiesNumbers) && !tx.dumps && at.Shards != nil: // no dump keeps the meaning of an OID
		return plan.ErrOwnNumber
	case dumping && slices.ContainsFunc(at.Shards, func(shard int) bool { return !tx.IsOpen(shard) }):
		return ErrSchemaChanged // that shard has joined since the cut, which has its rows on others
	case dumping && p.CopiesTable(at.Shards == nil) && !co.Lookups.Narrowed():
		return nil
	case dumping:
		return pgmsg.Unsupported("after zoneproof.begin_dump() a transaction can only copy tables out", "Use COPY table TO STDOUT, or end the transaction.")
	case p.BeginsDump() && co.modes().Isolation == repeatableRead && tx.explicit && tx.Untouched() && !co.pipeline.pending() &&
		!co.Settings().Replica:
		err := s.cutAllShards(at.Catalog)
		s.dumped = tx.part(0)
		return err
	case co.modes().Isolation == repeatableRead && at.takesSnapshot() && p.Kind != plan.Maintenance && !p.BeginsDump():
		if err := co.widenFor(p, co.wantsWide(p, at)); err != nil {
			return err
		}
	}
	return co.CheckIsolation(p, at)
}

func (s *snapshots) cutAllShards(under *catalog.Catalog) error {
	co := s.co
	tx, shards := &co.Tx, co.AllShards()
	tx.early.freeSpares() // those are no cut
	tx.early.taken = false
	err := s.Cut(shards, &footprint.Everything, false, func(shard int) Request {
		steps := []wire.Step{{Op: wire.Query, SQL: "SELECT"}}
		if tx.IsOpen(shard) {
			steps = append(tx.BeginAgain(), steps...)
		}
		return Request{Steps: steps, Catalog: under, Scope: wire.ManyShards}
	})
	if err == nil { // the cut may have a join, and then steps to a shard that it lacks (rule 36)
		_, err = co.fleet.CountShards(co.Interrupt.Ctx, 0, wire.ReadMap{AtOnce: true})
	}
	if err == nil && co.View.Map().Shards() > len(shards) {
		err = ErrSchemaChanged
	}
	if err != nil {
		tx.LeaveAll()
	}
	return err
}

// BeginAgain returns the steps with which an open part gives up its snapshot. The rollback undoes its setup too.
func (tx *transaction) BeginAgain() []wire.Step {
	return slices.Concat([]wire.Step{wire.QuietStep("ROLLBACK AND CHAIN")}, tx.setup)
}
