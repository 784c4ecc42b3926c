package fleet

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/stepwise"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// A replica read takes the answer of an identical one that is in flight to the same
// replica, if its session could have sent that one itself (rule 23). Nothing is kept
// once the answer has come. The proof is in journal/decisions/sharing.md.

const (
	// joinWindow is what joining can add to a read's staleness. Rule 3 leaves a second for it.
	joinWindow = 50 * time.Millisecond
	// A larger request is seldom repeated, and would cost more to compare than it saves.
	maxSharedBytes = 4 << 10
	sharableSlots  = 4096
)

// flights are the reads on one link that others may join. The link's mu guards them.
type flights struct {
	open map[string]*flight
	// replayed is the highest position that the replica has answered for.
	replayed wal.LSN
	scratch  []byte
}

// flight is a read whose answer has not come.
type flight struct {
	// question is the request, without what differs between sessions that ask the same.
	question string
	sent     time.Time
	// after is how far the replica must have replayed before it answers.
	after   wal.LSN
	joiners []*Stream
}

// sharing is a stream's part in flights.
type sharing struct {
	// heard is that of its Ticket. After and session are its request's.
	heard   time.Time
	after   wal.LSN
	session uint32
	// statement is zero unless the request is of a kind that could be shared.
	statement     uint64
	leads, joined *flight
}

// sharables remembers the statements whose answers nodes lately called sharable. It only
// guesses which reads are worth joining, since each answer must say so again.
type sharables [sharableSlots]atomic.Uint64

var statementSeed = maphash.MakeSeed()

func (v *sharables) has(statement uint64) bool { return v[statement%sharableSlots].Load() == statement }

func (v *sharables) note(statement uint64, sharable bool) {
	if slot := &v[statement%sharableSlots]; !sharable {
		slot.CompareAndSwap(statement, 0)
	} else if slot.Load() != statement {
		slot.Store(statement)
	}
}

// board reports whether a stream's request has joined a flight, and so need not be sent.
// Otherwise it may begin one. The caller holds link.mu, as for all that follows.
func (s *Stream) board(r *wire.Request) bool {
	if !s.OnReplica() || r.Open == nil {
		return false
	}
	s.after, s.session = r.Open.After, r.Open.Session
	if r.End == wire.Stay || r.Open.Begin != "" || r.Open.Scope != wire.OneKey || len(r.Steps) == 0 {
		return false
	}
	first, fs := &r.Steps[0], &s.link.flights
	if len(first.SQL)+len(first.Values) > maxSharedBytes {
		return false
	}
	s.statement = maphash.String(statementSeed, first.SQL) | 1<<63
	// A read with a newer token may have to wait for replay, and nobody should wait with it.
	if !s.link.shard.fleet.sharables.has(s.statement) || s.after > fs.replayed {
		return false
	}
	question, now := fs.questionOf(r), time.Now()
	if f := fs.open[string(question)]; f != nil && f.admits(s, now) {
		f.joiners, s.joined = append(f.joiners, s), f
		s.link.shard.joined.Add(1)
		return true
	}
	s.leads = &flight{question: string(question), sent: now, after: fs.replayed}
	if fs.open == nil {
		fs.open = map[string]*flight{}
	}
	fs.open[s.leads.question], r.Open.After = s.leads, fs.replayed
	return false
}

// questionOf is valid until the next call.
func (fs *flights) questionOf(r *wire.Request) []byte {
	fs.scratch = r.AppendQuestion(fs.scratch[:0])
	question := fs.scratch
	if cap(question) > 2*maxSharedBytes {
		fs.scratch = nil
	}
	return question
}

// admits goes by the wall clock too, since Go's own stands still while a machine is suspended.
func (f *flight) admits(s *Stream, now time.Time) bool {
	age := max(now.Sub(f.sent), now.Round(0).Sub(f.sent.Round(0)))
	return f.sent.After(s.heard) && s.after <= f.after && age < joinWindow
}

// land takes a reply to a stream's own request, before the stream's reader can change its Data.
func (s *Stream) land(reply *wire.Reply) {
	done := reply.Outcome == wire.Done
	if fs := &s.link.flights; done {
		fs.replayed = max(fs.replayed, s.after)
	}
	if s.statement == 0 {
		return
	}
	// A statement that is not known to be sharable may only have run outside a batch.
	if sharable := done && reply.Sharable; sharable || s.leads != nil {
		s.link.shard.fleet.sharables.note(s.statement, sharable)
	}
	if !done || !reply.Sharable {
		s.disband()
		return
	}
	if reply.Standing != nil && s.leads != nil { // its joiners were sent later
		reply.Standing.Lag += time.Since(s.leads.sent)
	}
	for _, joiner := range s.endFlight() {
		joiner.joined, joiner.statement = nil, 0
		own := *reply
		own.Stream, own.Data = joiner.id, stepwise.Clone(reply.Data)
		joiner.push(&own)
	}
}

// disband ends the flight that a stream leads, if any. Each joiner then asks for itself.
func (s *Stream) disband() {
	for _, joiner := range s.endFlight() {
		joiner.goAlone()
	}
}

// endFlight returns the joiners that still wait.
func (s *Stream) endFlight() (waiting []*Stream) {
	f := s.leads
	if f == nil {
		return nil
	}
	if s.leads = nil; s.link.flights.open[f.question] == f {
		delete(s.link.flights.open, f.question)
	}
	waiting = f.joiners[:0]
	for _, joiner := range f.joiners {
		if joiner.joined == f && joiner.over == nil {
			waiting = append(waiting, joiner)
		}
	}
	return waiting
}

// goAlone sends the request of a stream that has joined a flight, and takes it off that.
func (s *Stream) goAlone() {
	if s.joined == nil {
		return
	}
	var r wire.Request
	if err := r.Decode([]byte(s.joined.question), link.Queries.Version()); err != nil {
		panic(err) // questionOf encoded it
	}
	s.joined, r.Stream, r.Open.After, r.Open.Session = nil, s.id, s.after, s.session
	s.limitPatience(r.Open)
	s.link.conn.Send(wire.KindRequest, &r)
}
