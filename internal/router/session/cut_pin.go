package session

import (
	"zoneproof/internal/wire"
)

// pins are parts beside the transaction's own, each of which keeps a snapshot of one cut.
// They serve a statement that can't take its snapshots before it runs, or that reads a
// shard more than once.
type pins map[int]*part

// pin takes a cut for a statement that only reads. A shard on which the transaction has
// written or locked gets no pin, since another backend could not see what it has done.
func (s *session) pin(at *place, shards []int) (pins, error) {
	pinned := pins{}
	c := cutting{s: s, shards: shards, rows: &at.footprint, snapshot: func(shard int) (*exchange, error) {
		p, steps := pinned[shard], []wire.Step{quietStep("ROLLBACK AND CHAIN"), {Op: wire.Query, SQL: "SELECT"}}
		switch {
		case s.tx.hasChanged(shard):
			p, steps = s.tx.part(shard), nil
		case p == nil:
			p, steps[0] = s.outsider(shard), quietStep("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
			if p.open.Scope, pinned[shard] = wire.ManyShards, p; len(s.tx.parts) > 0 {
				p.open.Begin = "BEGIN" // so that, like the others, it fails only for DDL that concerns it
			}
		}
		x := s.newExchange(p, steps, wire.Stay, nil)
		x.request.Catalog = at.catalog.Version
		return x, nil
	}}
	_, err := c.take()
	return pinned, err
}

// partFor returns the part on which a statement reads a shard.
func (s *session) partFor(pinned pins, at *place, whole bool) (*part, error) {
	switch p := pinned[at.shard]; {
	case p == nil:
		return s.join(at, whole), nil
	case p.stream == nil:
		return nil, errNeverCommitted
	default:
		return p, nil
	}
}

func (pinned pins) close() {
	for _, p := range pinned {
		p.close()
	}
}
