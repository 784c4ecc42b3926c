package txn

import (
	"errors"
	"math"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/globalindex"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

const (
	// A longer pipeline takes several requests, in the same transaction.
	maxPipelineBytes = 1 << 20
	maxPipelineSteps = 4096
)

// pipeline holds the steps that will be one shard's next request. While it is
// pending, the session runs ahead as if they had succeeded. It may then only
// add to the pipeline, queue answers behind it, and change its namespace, all of
// which can be taken back. Any other command flushes the pipeline first.
type pipeline struct {
	// place is the first statement's, and command the one that added it. The latest step is lastCommand's.
	place                Place
	command, lastCommand int
	// reads holds for all its statements, and opaque for any.
	reads, opaque bool
	bytes         int

	steps []wire.Step
	slots []slot
	// local holds the router's own answers that come between the steps' output.
	local []byte

	// out and done are for relaying the output.
	out  *pgmsg.Output
	done int
	// The exchange is kept here to spare an allocation.
	exchange exchange
}

// slot is what the router remembers of a step.
type slot struct {
	// offset is where the statement starts in a simple query.
	offset int
	// local is the length of that list, and undo the count of the portals' Changes, when the step was added.
	local, undo int
	// embedding is that of the step's place.
	embedding []uint32
}

func (b *pipeline) pending() bool { return len(b.steps) > 0 }

func (b *pipeline) sharesMap(next *owners.Basis) bool {
	return next.Use == 0 || b.place.Basis.Use == 0 || next.Map == b.place.Basis.Map
}

func (b *pipeline) clear() {
	clear(b.steps)
	*b = pipeline{steps: b.steps[:0], slots: b.slots[:0], local: b.local[:0]}
}

// Enqueue adds a step to the pipeline, after it has flushed one that the step can't join.
func (co *Coordinator) Enqueue(at *Place, step wire.Step, offset int) (err error) {
	if step.ParamTypes, err = co.TypesFor(at.Shard, step.ParamTypes); err != nil {
		return err
	}
	b, size := &co.pipeline, stepBytes(&step)
	if b.pending() && (b.place.Shard != at.Shard || b.place.Catalog != at.Catalog || b.bytes+size > maxPipelineBytes || !b.sharesMap(&at.Basis) ||
		len(b.steps) >= maxPipelineSteps) {
		if err := co.flush(wire.Stay); err != nil {
			return err
		}
	}
	if !b.pending() {
		b.place, b.command, b.reads = *at, co.command, true
		b.place.Basis = owners.Basis{}
	}
	if at.Basis.Use != 0 && step.Op != wire.DescribePortal && step.Op != wire.ClosePortal {
		b.place.Basis.Map = at.Basis.Map
		b.place.Basis.Add(&at.Basis.Rows)
	}
	b.reads, b.opaque = b.reads && at.Reads, b.opaque || at.Opaque
	if step.Flags&wire.NoSnapshot == 0 || at.Needs != 0 && step.Op != wire.DescribePortal && step.Op != wire.ClosePortal { // as for a FETCH
		step.Context = co.context()
	}
	if !b.pending() || step.Context != b.steps[len(b.steps)-1].Context {
		size += len(step.Context)
	}
	b.bytes, b.lastCommand = b.bytes+size, co.command
	b.place.Footprint.Add(&at.Footprint)
	b.steps = append(b.steps, step)
	b.slots = append(b.slots, slot{offset: offset, local: len(b.local), undo: co.portals.Changes(), embedding: at.Embedding})
	co.Tx.Use(at)
	if len(at.Stores) > 0 {
		co.expectEntries(at.Shard, globalindex.EntriesOf(at.Stores))
	}
	return nil
}

// Answer gives the client a message of the router's own, in its turn.
func (s *State) Answer(kind byte, body ...byte) {
	if b := &s.pipeline; b.pending() {
		b.local = pgmsg.AppendMessage(b.local, kind, body...)
	} else {
		s.Out.Message(kind, body...)
	}
}

// Flush sends the pipeline, if there is one, and relays its output.
func (co *Coordinator) Flush() error { return co.flush(wire.Stay) }

func (co *Coordinator) flush(end wire.End) error {
	b := &co.pipeline
	if co.earlier != nil || !b.pending() {
		return co.unreported()
	}
	defer b.clear()
	b.out = &co.Out
	x, p := &b.exchange, co.join(&b.place, b.reads && end == wire.Commit)
	co.prepareExchange(x, p, b.steps, end, b)
	x.request.Catalog, x.basis = b.place.Catalog.Version, &b.place.Basis
	x.request.Footprint.Add(&b.place.Footprint)
	if b.reads && !b.opaque {
		x.readsUnder = b.place.Catalog
	}
	err := x.run()
	if err == nil {
		co.retries = 0
		return nil
	}

	failure := pgmsg.AsPgError(err)
	if failure.Code == pgmsg.CodeUnknownOutcome {
		x.restart()
	}
	co.Tx.ending = end == wire.Commit && (b.done == len(b.steps) || failure.Code == pgmsg.CodeUnknownOutcome)
	if b.done < len(b.steps) {
		co.portals.Revert(b.slots[b.done].undo)
		err = pgmsg.Shifted(err, b.slots[b.done].offset)
	}
	if stale, ok := AsStale(err); ok {
		stale.Command = b.command
		if p.stream == nil {
			co.Tx.Leave(p.shard)
		}
	}
	if b.command < co.command {
		co.earlier = err
	}
	return err
}

// unreported returns the error of earlier commands, if the running one has flushed their pipeline and gone on.
// Whatever it made of that error, their steps are lost, and the client must hear of it.
func (w *Work) unreported() error {
	if IsStale(w.earlier) {
		return TooLate(w.earlier)
	}
	return w.earlier
}

// FirstError returns the error that comes first, of a command's own and that of earlier ones, and forgets the latter.
func (w *Work) FirstError(own error) error {
	earlier := w.unreported()
	if earlier == nil || IsStale(w.earlier) && errors.Is(own, w.earlier) {
		earlier = own
	}
	w.earlier = nil
	return earlier
}

func (b *pipeline) Take(m pgmsg.Message, last bool) {
	b.exchange.co.TranslateRow(b.place.Shard, m, b.slots[min(b.done, len(b.slots)-1)].embedding)
	b.out.Pass(m)
	if !last {
		return
	}
	start, end := b.slots[b.done].local, len(b.local)
	if b.done++; b.done < len(b.slots) {
		end = b.slots[b.done].local
	}
	b.out.Buffer = append(b.out.Buffer, b.local[start:end]...)
}

func (b *pipeline) Restart() { b.done = 0 }

// Pipelining reports whether a pipeline is pending.
func (w *Work) Pipelining() bool { return w.pipeline.pending() }

// PipelineOn returns the catalog that routed the pending pipeline, or nil unless that is for a shard.
func (w *Work) PipelineOn(shard int) *catalog.Catalog {
	if b := &w.pipeline; b.pending() && b.place.Shard == shard {
		return b.place.Catalog
	}
	return nil
}

// PipelineFull reports whether the pipeline holds back so many of the router's answers that it must be flushed.
func (w *Work) PipelineFull() bool { return len(w.pipeline.local) > maxPipelineBytes }

// DropPipeline forgets the steps that were not sent.
func (w *Work) DropPipeline() {
	w.pipeline.clear()
	w.earlier = nil
}

// AnsweredChanges counts the portals' Changes whose commands have been answered, or is more than there are.
func (w *Work) AnsweredChanges() int {
	if b := &w.pipeline; b.done < len(b.slots) {
		return b.slots[b.done].undo
	}
	return math.MaxInt
}

// translates reports whether Take may have to change some rows.
func (b *pipeline) translates() bool {
	return slices.ContainsFunc(b.slots, func(s slot) bool { return s.embedding != nil })
}
