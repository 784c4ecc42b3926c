package sequence

import "zoneproof/internal/wire"

// Transaction is one transaction's dealings with its router's Levels. The zero value is ready.
type Transaction struct {
	Rivalry Rivalry
	// BarsInserts says that it may have locked a sharded table against inserts, and has yet to tell the shards of a reset under that lock.
	// Resets says that it has told them of one.
	BarsInserts, Resets bool
	// Drawn lists the sequences from which it may have drawn, and TakesKeys says that it is now doing so for the Stock.
	Drawn     []string
	TakesKeys bool
	// own is set once it may have set a sequence. Its levels then count for nobody else until it commits,
	// since a rollback would give their Since and Resets to another setting.
	own *Levels
	// last is what own had before the latest DDL or setval. Each shard gets that once, before it runs that statement.
	last *Levels
}

// MaySet comes before DDL or a setval. The levels since the last must not count after it, since
// it may give their name and their pair to another sequence or setting.
func (t *Transaction) MaySet() {
	if t.own != nil && len(t.own.furthest) > 0 {
		t.last = t.own
	}
	t.own = new(Levels)
}

// Owed returns the levels that a shard must reach before it runs some steps.
func (t *Transaction) Owed(shared *Levels, shard int, steps []wire.Step) (levels []wire.Level) {
	for i := range steps {
		if t.last != nil && steps[i].MaySetSequence() {
			for name, p := range t.last.furthest {
				levels, p.told[shard] = t.last.appendOwed(levels, name, shard), p.level
			}
		}
		names := steps[i].Sequences
		if steps[i].Flags&wire.DrawsUnnamed != 0 {
			names = append(shared.names(), t.own.names()...)
		}
		for _, name := range names {
			if levels = shared.appendOwed(levels, name, shard); t.own != nil {
				levels = t.own.appendOwed(levels, name, shard)
			}
		}
	}
	return levels
}

// Note takes the levels of a reply.
func (t *Transaction) Note(shared *Levels, levels []wire.Level) {
	if t.own != nil {
		shared = t.own
	}
	shared.note(levels)
}

// End follows the commit or the rollback.
func (t *Transaction) End(shared *Levels, committed bool) {
	if t.Rivalry.End(); t.own == nil || !committed {
		return
	}
	for _, p := range t.own.furthest {
		shared.note([]wire.Level{p.level})
	}
}
