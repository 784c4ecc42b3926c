package txn

import "zoneproof/internal/wire"

// shieldOwed keeps cancels from the steps that the part owes, if a savepoint could rescue the
// transaction from one. The request has its own copy of those steps.
func (x *exchange) shieldOwed() {
	if x.owed > 0 && x.co.Tx.Rescuable() {
		x.request.Steps[x.owed-1].Flags |= wire.Owed
	}
}

// defaultOnOwed ends a part that failed before it had run all that it owed, and so lacks a savepoint that the
// client has. If the part has only just been opened, nothing is lost with it.
func (x *exchange) defaultOnOwed() {
	p, tx := x.part, &x.co.Tx
	if p.wrote && x.request.End == wire.Stay {
		p.lost = x.co.startRollback(p).finish()
	}
	if p.close(); x.request.Open != nil && !x.reopens && tx.part(p.shard) == p {
		tx.Leave(p.shard)
	}
}
