package session

import (
	"cmp"
	"errors"
	"slices"
	"time"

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
	if len(tx.savepoints) == 0 && !slices.ContainsFunc(tx.parts, func(p *part) bool { return p.wrote && p.shard != b.place.shard }) {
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
	// Parts that only read end last, since they may hold advisory locks.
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
	var writers []*part
	for _, p := range s.tx.parts {
		if p.wrote {
			writers = append(writers, p)
		}
	}
	switch {
	case len(writers) > 1:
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
	across := s.fleet.Across(shards)
	err := s.onEach(writers, func(p *part) *exchange {
		x := s.newExchange(p, nil, wire.Prepare, nil)
		x.request.GID = across.GID
		return x
	})
	if err != nil {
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
