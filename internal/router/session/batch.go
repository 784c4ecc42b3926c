package session

import (
	"zoneproof/internal/wire"
)

// batch holds the steps that will be one shard's next request. While it is
// pending, the session runs ahead as if they had succeeded. It may then only
// add to the batch, queue answers behind it, and change its namespace, all of
// which can be taken back. Any other command flushes the batch first.
type batch struct {
	// place is the first statement's, and command the one that added it.
	place   place
	command int
	// reads holds for all its statements, and opaque for any.
	reads, opaque bool
	bytes         int

	steps []wire.Step
	slots []slot
	// local holds the router's own answers that come between the steps' output.
	local []byte
	undo  []change

	// out and done are for relaying the output.
	out  *output
	done int
	// The exchange is kept here to spare an allocation.
	exchange exchange
}

// slot is what the router remembers of a step.
type slot struct {
	// offset is where the statement starts in a simple query.
	offset int
	// local and undo are the lengths of those lists when the step was added.
	local, undo int
	// embedding is that of the step's place.
	embedding []uint32
}

func (b *batch) pending() bool { return len(b.steps) > 0 }

func (b *batch) clear() {
	clear(b.steps)
	clear(b.undo)
	*b = batch{steps: b.steps[:0], slots: b.slots[:0], local: b.local[:0], undo: b.undo[:0]}
}

// enqueue adds a step to the batch, after it has flushed one that the step can't join.
func (s *session) enqueue(at *place, step wire.Step, offset int) error {
	b, size := &s.batch, stepBytes(&step)
	if b.pending() && (b.place.shard != at.shard || b.place.catalog != at.catalog || b.bytes+size > maxRoundBytes ||
		len(b.steps) >= maxRoundCommands) {
		if err := s.flush(wire.Stay); err != nil {
			return err
		}
	}
	if !b.pending() {
		b.place, b.command, b.reads = *at, s.at, true
	}
	b.reads, b.opaque = b.reads && at.reads, b.opaque || at.opaque
	b.bytes += size
	b.place.footprint.Add(&at.footprint)
	b.steps = append(b.steps, step)
	b.slots = append(b.slots, slot{offset: offset, local: len(b.local), undo: len(b.undo), embedding: at.embedding})
	s.tx.use(at)
	return nil
}

// answer gives the client a message of the router's own, in its turn.
func (s *session) answer(kind byte, body ...byte) {
	if b := &s.batch; b.pending() {
		b.local = appendMessage(b.local, kind, body...)
	} else {
		s.out.message(kind, body...)
	}
}

// flush sends the batch, if there is one, and relays its output.
func (s *session) flush(end wire.End) error {
	b := &s.batch
	if !b.pending() {
		return nil
	}
	defer b.clear()
	b.out = &s.out
	x, p := &b.exchange, s.join(&b.place, b.reads && end == wire.Commit)
	s.prepareExchange(x, p, b.steps, end, b)
	x.request.Catalog = b.place.catalog.Version
	x.request.Footprint.Add(&b.place.footprint)
	if b.reads && !b.opaque {
		x.readsUnder = b.place.catalog
	}
	err := x.run()
	if err == nil {
		s.retries = 0
		return nil
	}

	failure := asPgError(err)
	if failure.Code == codeUnknownOutcome {
		x.restart()
	}
	s.tx.ending = end == wire.Commit && (b.done == len(b.steps) || failure.Code == codeUnknownOutcome)
	if b.done < len(b.steps) {
		s.names.revert(b.undo[b.slots[b.done].undo:])
		err = shifted(err, b.slots[b.done].offset)
	}
	if stale, ok := asStale(err); ok {
		stale.command = b.command
		s.tx.leave(p.shard)
	}
	return err
}

func (b *batch) take(m message, last bool) {
	b.exchange.s.translateRow(b.place.shard, m, b.slots[min(b.done, len(b.slots)-1)].embedding)
	b.out.pass(m)
	if !last {
		return
	}
	start, end := b.slots[b.done].local, len(b.local)
	if b.done++; b.done < len(b.slots) {
		end = b.slots[b.done].local
	}
	b.out.buffer = append(b.out.buffer, b.local[start:end]...)
}

func (b *batch) restart() { b.done = 0 }
