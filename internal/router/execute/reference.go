package execute

import (
	"crypto/sha256"
	"encoding/hex"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

var errCopiesDiffer = pgmsg.Unsupported("this write would leave the copies of a reference table different",
	"The role must be able to see and write the changed rows itself, and one statement's triggers may not change a row that it has yet to finish.")

var takeEdits = wire.Step{Op: wire.Query, SQL: "SELECT zoneproof.take_edits()", Flags: wire.TakesEdits}

// updateCopies follows a statement that shard 0 has run. The other shards repeat what it did
// to reference tables, and must each report that they did exactly that (rule 22).
func (s *Session) updateCopies(p *plan.Plan) error {
	if !p.WritesCopies || len(s.View.Topology().Shards) == 1 || !s.Tx.IsOpen(0) {
		return nil
	}
	var taken pgmsg.Answers
	err := s.runOn(0, txn.Request{Steps: []wire.Step{takeEdits}, Sink: &taken})
	if err == nil && len(taken.First()) > 0 {
		err = s.repeatEdits(p, taken.First())
	}
	if txn.IsStale(err) { // the statement can't start over
		return txn.ErrSchemaChanged
	}
	return err
}

func (s *Session) repeatEdits(p *plan.Plan, edits []byte) error {
	all := txn.Place{Shards: s.AllShards(), Scope: wire.ManyShards, Ties: true}
	all.Reach = txn.ReachOf(p, &plan.Route{Footprint: footprint.Everything})
	if p.Kind != plan.DDL {
		if err := s.CheckIsolation(p, &all); err != nil {
			return err
		}
		s.Tx.Use(&all)
	}
	// A foreign key may cascade to sharded rows, and fire their triggers.
	if _, err := s.co.OnOneClock(&plan.Plan{SharedClock: p.SharedClock}, &all, ""); err != nil {
		return err
	}
	steps := []wire.Step{
		{Op: wire.Bind, SQL: "SELECT zoneproof.repeat_edits($1)", Values: pgmsg.BindValues([][]byte{edits}, nil), Flags: wire.Writes},
		{Op: wire.Execute, Flags: wire.Writes},
		takeEdits,
	}
	sum, outputs := sha256.Sum256(edits), make([]pgmsg.Answers, len(all.Shards))
	return s.co.Run(txn.Fan{
		Shards: all.Shards[1:],
		Request: func(shard int) txn.Request {
			return txn.Request{Steps: steps, Sink: &outputs[shard], Scope: wire.ManyShards, Footprint: &footprint.Everything, NeverIdle: s.lastStatement()}
		},
		After: func(shard int) error {
			if rows := outputs[shard].Rows(); string(rows[len(rows)-1][0]) != hex.EncodeToString(sum[:]) {
				return errCopiesDiffer
			}
			return nil
		},
	})
}
