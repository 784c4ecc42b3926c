package execute

import (
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/cursor"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/reference"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// oneShard is the executor of a portal that one shard holds. Its steps join the batch.
type oneShard struct{}

// fetchesBinary is true of a simple query's FETCH from a BINARY cursor. A node would bind it with text formats, which override the cursor's.
func (s *placer) fetchesBinary(p *portal) (bool, error) {
	if p.plan.Tag != "FETCH" || !p.simple() {
		return false, nil
	}
	if known := s.names.portals.get(p.plan.Name); known != nil {
		return known.binary, nil
	}
	if err := s.Co.Flush(); err != nil || !s.Tx.IsOpen(p.place.Shard) {
		return false, err
	}
	return cursor.IsOn(s.Env, p.place.Shard, "OPERATOR(pg_catalog.=) "+pgsql.Literal(p.plan.Name)+" AND is_binary") // a function may have declared it
}

func (s *placer) enqueueBind(p *portal) error {
	step, err := s.firstStep(p)
	if err != nil {
		return err
	}
	p.statement, p.values = nil, nil
	return s.Co.Enqueue(&p.place, step, 0)
}

func (x oneShard) run(s *Session, p *portal, maxRows uint32) error {
	if !p.plan.Takes(plan.FollowUp) || p.place.Shard != 0 || !reference.MayLock(s.Env, p.plan) {
		return x.enqueue(s, p, maxRows)
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	mark := s.Out.Position()
	if err := x.enqueue(s, p, maxRows); err != nil {
		return err
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	// The statement's end is held back, since it has not succeeded until the other copies are locked.
	end := s.Out.TakeLast(mark)
	if err := reference.Update(s.Env, p.plan); err != nil {
		return err
	}
	s.Out.Buffer = append(s.Out.Buffer, end...)
	return nil
}

func (oneShard) enqueue(s *Session, p *portal, maxRows uint32) (err error) {
	step, offset := wire.Step{Op: wire.Execute, Portal: p.name, MaxRows: maxRows, Flags: p.place.Flags, Sequences: p.plan.Sequences}, 0
	if p.simple() {
		step, err = s.firstStep(p)
		offset = p.statement.simple.Offset
	} else {
		p.again(s.Env)
	}
	cursor := p.plan.Name
	if err == nil && p.plan.Kind == plan.Declare {
		err = s.admitCursor(cursor, len(cursor))
	}
	if err == nil {
		err = s.Co.Enqueue(&p.place, step, offset)
	}
	if err != nil {
		return err
	}
	if p.plan.Kind == plan.Fetch || p.plan.Kind == plan.Close {
		s.Tx.UseCursor(p.place.Shard)
	}
	switch p.plan.Kind {
	case plan.Declare:
		s.setPortal(cursor, &portal{name: cursor, plan: executor.CursorPlan, place: p.place, executor: oneShard{}, binary: p.plan.Cursor.Binary})
	case plan.Close:
		s.setPortal(cursor, nil)
	}
	if changes := s.Tx.ChangesOf(p.plan); len(changes) > 0 {
		if err := s.Co.ReadBack(p.place.Shard, changes); err != nil {
			return err
		}
	}
	return s.followCursors(p)
}

// again is the place for a further step on a portal. One that has reached its
// shard holds its locks, so no later change of the catalog concerns it.
func (p *portal) again(s *executor.Env) *txn.Place {
	if p.place.Catalog = s.PipelineOn(p.place.Shard); p.place.Catalog == nil {
		p.place.Catalog = s.Catalog()
	}
	if p.plan.Kind == plan.Query && p.plan.Tag == "SELECT" { // any other takes its snapshot as it runs
		p.place.Basis = p.place.OnceOpen()
	}
	return &p.place
}
