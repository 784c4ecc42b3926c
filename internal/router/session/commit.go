package session

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

var errAbortedAcross = errors.New("a shard rolled it back while its router was out of reach")

// commit commits the transaction, together with its last batch if it can.
func (s *session) commit() error {
	s.noteOutdated()
	tx, b := &s.tx, &s.batch
	if s.holdsLocks() {
		if err := s.confirmLocks(); err != nil {
			return err
		}
	}
	if err := tx.checkParts(); err != nil {
		tx.ending = !b.pending()
		s.names.revert(b.undo)
		b.clear()
		return err
	}
	end := wire.Stay
	// A failed statement must leave the savepoints standing, so it can't share a
	// request with the commit then.
	if len(tx.savepoints) == 0 && !slices.ContainsFunc(tx.parts, func(p *part) bool { return tx.joinsCommit(p) && p.shard != b.place.shard }) {
		end = wire.Commit
	}
	together := b.pending() && end == wire.Commit
	if err := s.flush(end); err != nil {
		return err
	}
	tx.ending = true
	if !together {
		if err := s.commitParts(); err != nil {
			return err
		}
	}
	for _, p := range tx.parts {
		p.wrote = false
	}
	_ = s.rollBackParts() // it fails only for a part that wrote
	if tx.ddl {
		s.fleet.CatalogAfter(s.interrupt.life, 0, tx.version)
	}
	s.endTransaction(true)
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
			p.close()
			return err
		}
	}
	return nil
}

func (s *session) commitParts() error {
	writers := slices.DeleteFunc(slices.Clone(s.tx.parts), func(p *part) bool { return !s.tx.joinsCommit(p) })
	if !slices.ContainsFunc(writers, func(p *part) bool { return p.wrote }) {
		writers = nil // its locks protect nothing
	}
	switch {
	case len(writers) > 1 || len(writers) == 1 && s.holdsLocks():
		return s.commitAcross(writers)
	case len(writers) == 1:
		return s.newExchange(writers[0], nil, wire.Commit, nil).run()
	case len(s.tx.parts) == 1:
		return s.newExchange(s.tx.parts[0], nil, wire.Commit, nil).run()
	}
	return nil
}

// commitAcross is a two-phase commit (rule 16).
func (s *session) commitAcross(writers []*part) error {
	slices.SortFunc(writers, func(a, b *part) int { return cmp.Compare(a.shard, b.shard) })
	shards := make([]int, len(writers))
	for i, p := range writers {
		shards[i] = p.shard
	}
	ticket := fleet.Ticket{Arrived: time.Now()}
	if s.holdsLocks() {
		s.tx.stake.changes.Add(&footprint.SessionLocks)
	}
	across := s.fleet.Across(shards, &s.tx.stake.changes)
	if err := s.prepareParts(writers, across); err != nil {
		across.Abort(s.interrupt.life)
		return err
	}
	fate, durable := across.Commit(s.interrupt.life, &ticket)
	switch fate {
	case wire.NotApplied:
		return errAbortedAcross
	case wire.Unknown:
		return errUnknownOutcome
	}
	for i, shard := range shards {
		s.token.cover(shard, durable[i])
	}
	return nil
}

// prepareParts returns nil if the transaction may commit.
func (s *session) prepareParts(parts []*part, across *fleet.Transaction) error {
	// A Prepare can't wait for other prepared parts, since two would wait for each other.
	// So the wait that a deferred trigger needs comes first.
	if s.tx.stake.defers {
		if err := s.onEach(parts, func(p *part) *exchange {
			x := s.newExchange(p, nil, wire.Stay, nil)
			x.request.Footprint = s.tx.stake.changes
			return x
		}); err != nil {
			return err
		}
	}
	var prepares []*exchange
	if err := s.onEach(parts, func(p *part) *exchange {
		x := s.newExchange(p, nil, wire.Prepare, nil)
		x.request.GID, prepares = across.GID, append(prepares, x)
		return x
	}); err != nil {
		return err
	}
	for _, x := range prepares {
		if x.standing != nil {
			across.Stamp = max(across.Stamp, x.standing.Stamp)
		}
	}
	// Whoever gets one of the session's locks after this finds the parts prepared (rule 19).
	if s.holdsLocks() {
		return s.confirmLocks()
	}
	return nil
}

// rollBackParts ends the parts that are still open. It fails if one that wrote
// was lost, since its provisional results have then never passed the gate.
func (s *session) rollBackParts() error {
	var exchanges []*exchange
	for _, p := range s.tx.parts {
		if p.stream != nil {
			p.owed = nil
			x := s.newExchange(p, nil, wire.Rollback, nil)
			x.ctx = s.interrupt.life
			x.start()
			exchanges = append(exchanges, x)
		}
	}
	var first error
	for _, x := range exchanges {
		if err := x.finish(); first == nil && x.part.wrote {
			first = err
		}
	}
	s.tx.abandon()
	return first
}

// onEach runs a request on several open parts at once, and returns the first error.
func (s *session) onEach(parts []*part, request func(*part) *exchange) (first error) {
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
