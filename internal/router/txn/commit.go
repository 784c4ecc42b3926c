package txn

import (
	"cmp"
	"slices"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// Commit commits the transaction, together with its last pipeline if it can.
func (co *Coordinator) Commit() error {
	if err := co.Obligations().meetDeferred(); err != nil {
		return err
	}
	if err := co.endResets(); err != nil {
		return err
	}
	return co.commitChecked()
}

func (co *Coordinator) commitChecked() error {
	co.portals.Committing()
	tx, b := &co.Tx, &co.pipeline
	if doubt := co.Config.CheckCommit(); doubt != nil {
		if err := co.flush(wire.Stay); err != nil {
			return err
		}
		tx.ending = true
		return doubt
	}
	if err := co.beforeCommit(); err != nil {
		return err
	}
	// An empty transaction follows each COMMIT, and its error would be taken for that one's.
	if co.Locks.Held() && tx.stake.Used() {
		if err := co.confirmLocks(); err != nil {
			return err
		}
	}
	if err := tx.checkParts(); err != nil {
		if tx.ending = !b.pending(); b.pending() {
			co.portals.Revert(b.slots[0].undo)
		}
		b.clear()
		return err
	}
	if tx.mayWrite && co.Catalog().DefersKeys {
		tx.stake.Defer()
	}
	if p := co.serializablePart(); p != nil {
		tx.stake.Lock(p.shard)
	}
	end := wire.Stay
	// A failed statement must leave the savepoints standing, so it can't share a
	// request with the commit then.
	if len(tx.savepoints) == 0 && !tx.prepares && !co.carried.commitsApart() && !slices.ContainsFunc(tx.parts, func(p *part) bool { return tx.joinsCommit(p) && p.shard != b.place.Shard }) {
		end = wire.Commit
	}
	together := b.pending() && end == wire.Commit
	if err := co.flush(end); err != nil {
		return err
	}
	tx.ending = true
	if !together {
		if err := co.commitParts(); err != nil {
			return err
		}
	}
	// A part that still holds a lock has protected only reads. Its end passes the gate,
	// which shows that the lock has lasted.
	for _, p := range tx.parts {
		p.wrote = tx.joinsCommit(p)
	}
	if err := cmp.Or(co.rollBackParts(), co.carried.committed()); err != nil {
		return err
	}
	if tx.ddl {
		co.fleet.CatalogAfter(co.Interrupt.life, 0, tx.version)
	}
	co.endTransaction(true)
	return nil
}

func (co *Coordinator) beforeCommit() error {
	if len(co.Tx.channels) > 0 {
		if err := co.prepareChannels(); err != nil {
			return err
		}
	}
	return co.BeforeDeferred()
}

// checkParts fails if a part is known to be lost. Even one that only read may have
// held an advisory lock that the others counted on, unless it was on a replica.
func (tx *transaction) checkParts() error {
	for _, p := range tx.parts {
		if p.stream == nil {
			return errNeverCommitted
		}
		if err := p.stream.Err(); err != nil && !p.stream.OnReplica() {
			p.lose(err)
			return err
		}
	}
	return nil
}

func (co *Coordinator) commitParts() error {
	writers := slices.DeleteFunc(slices.Clone(co.Tx.parts), func(p *part) bool { return !co.Tx.joinsCommit(p) })
	if !slices.ContainsFunc(writers, func(p *part) bool { return p.wrote }) {
		writers = nil // there is nothing to commit
	}
	var output pgmsg.Answers
	defer co.Out.PassNotices(&output)
	switch {
	case len(writers) > 1 || len(writers) == 1 && (co.Locks.Held() || co.Tx.prepares):
		return co.commitAcross(writers)
	case len(writers) == 1:
		return co.newExchange(writers[0], nil, wire.Commit, &output).run()
	case len(co.Tx.parts) == 1:
		return co.newExchange(co.Tx.parts[0], nil, wire.Commit, &output).run()
	case co.serializablePart() != nil:
		return co.newExchange(co.serializablePart(), nil, wire.Commit, &output).run()
	}
	return nil
}

// fireDeferred is onEach for requests that may run deferred triggers, whose notices are for the client.
func (co *Coordinator) fireDeferred(parts []*part, request func(*part) *exchange) error {
	var outputs []*pgmsg.Answers
	err := co.onEach(parts, func(p *part) *exchange {
		x, output := request(p), new(pgmsg.Answers)
		x.sink, outputs = output, append(outputs, output)
		return x
	})
	for _, output := range outputs {
		co.Out.PassNotices(output)
	}
	return err
}

// Serializable reports whether the transaction has that isolation level.
func (s *State) Serializable() bool { return s.modes().Isolation == serializable }

// serializablePart returns the part that has read rows under SERIALIZABLE, or nil. It must commit
// even if it wrote nothing, since PostgreSQL forgets the reads of a transaction that rolls back.
func (s *State) serializablePart() *part {
	if len(s.Tx.shards) != 1 || !s.Serializable() {
		return nil
	}
	return s.Tx.part(s.Tx.shards[0])
}

// rollBackParts ends the parts that are still open. It fails if one that wrote
// was lost, since its provisional results have then never passed the gate.
func (co *Coordinator) rollBackParts() error {
	var exchanges []*exchange
	var first error
	for _, p := range co.Tx.parts {
		if p.stream != nil {
			exchanges = append(exchanges, co.startRollback(p))
		} else if p.wrote { // another shard's error may have hidden this
			first = cmp.Or(first, p.lost)
		}
	}
	for _, x := range exchanges {
		if err := x.finish(); first == nil && x.part.wrote {
			first = err
		}
	}
	co.Tx.abandon()
	return first
}

func (co *Coordinator) startRollback(p *part) *exchange {
	p.owed = nil
	x := co.newExchange(p, nil, wire.Rollback, nil)
	x.ctx = co.Interrupt.life
	x.start()
	return x
}

// onEach runs a request on several open parts at once, and returns the first error.
func (co *Coordinator) onEach(parts []*part, request func(*part) *exchange) (first error) {
	exchanges := make([]*exchange, len(parts))
	for i, p := range parts {
		exchanges[i] = request(p)
		exchanges[i].start()
	}
	for _, x := range exchanges {
		if err := x.finish(); first == nil {
			first = err
		}
	}
	return first
}

// Settle ends a transaction that the router began for itself, and reports nothing.
func (co *Coordinator) Settle(commit bool) {
	if !commit || co.Commit() != nil {
		co.endTransaction(false)
	}
}
