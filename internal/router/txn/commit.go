package txn

import (
	"cmp"
	"errors"
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

var errAbortedAcross = errors.New("a shard rolled it back while its router was out of reach")

// Commit commits the transaction, together with its last batch if it can.
func (co *Coordinator) Commit() error {
	co.portals.Committing()
	tx, b := &co.Tx, &co.batch
	if doubted := co.settings.session.Doubted; len(doubted) > 0 {
		if err := co.flush(wire.Stay); err != nil {
			return err
		}
		tx.Ending = true
		return errDoubtedSetting(doubted[0])
	}
	if err := co.checkHiddenCursors(); err != nil {
		return err
	}
	// An empty transaction follows each COMMIT, and its error would be taken for that one's.
	if co.HoldsLocks() && tx.stake.used {
		if err := co.confirmLocks(); err != nil {
			return err
		}
	}
	if err := tx.checkParts(); err != nil {
		if tx.Ending = !b.pending(); b.pending() {
			co.portals.Revert(b.slots[0].undo)
		}
		b.clear()
		return err
	}
	tx.stake.defers = tx.stake.defers || tx.mayWrite && co.Catalog().DefersKeys
	if p := co.serializablePart(); p != nil {
		tx.stake.locked = append(tx.stake.locked, p.shard)
	}
	end := wire.Stay
	// A failed statement must leave the savepoints standing, so it can't share a
	// request with the commit then.
	if len(tx.savepoints) == 0 && !slices.ContainsFunc(tx.parts, func(p *part) bool { return tx.joinsCommit(p) && p.shard != b.place.Shard }) {
		end = wire.Commit
	}
	together := b.pending() && end == wire.Commit
	if err := co.flush(end); err != nil {
		return err
	}
	tx.Ending = true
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
	if err := co.rollBackParts(); err != nil {
		return err
	}
	if tx.DDL {
		co.fleet.CatalogAfter(co.Interrupt.life, 0, tx.Version)
	}
	co.endTransaction(true)
	return nil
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
	switch {
	case len(writers) > 1 || len(writers) == 1 && co.HoldsLocks():
		return co.commitAcross(writers)
	case len(writers) == 1:
		return co.newExchange(writers[0], nil, wire.Commit, nil).run()
	case len(co.Tx.parts) == 1:
		return co.newExchange(co.Tx.parts[0], nil, wire.Commit, nil).run()
	case co.serializablePart() != nil:
		return co.newExchange(co.serializablePart(), nil, wire.Commit, nil).run()
	}
	return nil
}

// Serializable reports whether the transaction has that isolation level.
func (s *State) Serializable() bool { return s.modes().Isolation == serializable }

// serializablePart returns the part that has read rows under SERIALIZABLE, or nil. It must commit
// even if it wrote nothing, since PostgreSQL forgets the reads of a transaction that rolls back.
func (co *Coordinator) serializablePart() *part {
	if len(co.Tx.shards) != 1 || !co.Serializable() {
		return nil
	}
	return co.Tx.part(co.Tx.shards[0])
}

// commitAcross is a two-phase commit (rule 16).
func (co *Coordinator) commitAcross(writers []*part) error {
	slices.SortFunc(writers, func(a, b *part) int { return cmp.Compare(a.shard, b.shard) })
	shards := make([]int, len(writers))
	for i, p := range writers {
		shards[i] = p.shard
	}
	defer co.watchPrepares()()
	if co.HoldsLocks() {
		co.Tx.stake.change(&Reach{Footprint: footprint.SessionLocks}, 0)
	}
	gid, across := co.fleet.Across(shards, &co.Tx.stake.changes)
	stamp, err := co.prepareParts(writers, gid)
	if err != nil {
		across.Abort(co.Interrupt.life)
		return err
	}
	ticket := fleet.Ticket{Arrived: co.arrival()} // the prepares ran users' code, and waited for no primary
	fate, durable := across.Commit(co.Interrupt.life, &ticket, stamp)
	switch fate {
	case wire.NotApplied:
		return errAbortedAcross
	case wire.Unknown:
		return pgmsg.ErrUnknownOutcome
	}
	for i, shard := range shards {
		co.token.cover(shard, durable[i])
	}
	return nil
}

// prepareParts returns the highest stamp that the parts proposed, if the transaction may commit.
func (co *Coordinator) prepareParts(parts []*part, gid string) (stamp wire.Stamp, err error) {
	// A Prepare can't wait for other prepared parts, since two would wait for each other.
	// So the wait that a deferred trigger needs comes first.
	if co.Tx.stake.defers {
		if err := co.onEach(parts, func(p *part) *exchange {
			x := co.newExchange(p, nil, wire.Stay, nil)
			x.request.Footprint = co.Tx.stake.changes
			return x
		}); err != nil {
			return 0, err
		}
	}
	var prepares []*exchange
	shares, streams := co.shares(), make([]Stream, len(parts))
	span := wire.Span{Rows: co.Tx.stake.rows, Written: co.Tx.stake.written.Tables}
	span.Rows.Add(&co.Tx.stake.changes)
	for i, p := range parts {
		streams[i], span.Shards = p.stream, append(span.Shards, p.shard)
	}
	bringBack := co.fleet.SetAside(co.Interrupt.life, streams)
	err = co.onEach(parts, func(p *part) *exchange {
		x := co.newExchange(p, nil, wire.Prepare, nil)
		x.request.GID, x.request.Share, x.request.Span, prepares = gid, shares[p.shard], &span, append(prepares, x)
		return x
	})
	stamp, lost := bringBack()
	if err = cmp.Or(err, lost); err != nil {
		return 0, err
	}
	for _, x := range prepares {
		if x.standing != nil {
			stamp = max(stamp, x.standing.Stamp)
		}
	}
	// Whoever gets one of the session's locks after this finds the parts prepared (rule 19).
	if co.HoldsLocks() {
		return stamp, co.confirmLocks()
	}
	return stamp, nil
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
