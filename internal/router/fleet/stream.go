package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/waits"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

var (
	// ErrNotSent says that a request never left the router. Its stream is over,
	// and the stream's transaction will never commit.
	ErrNotSent = errors.New("the request was not sent")
	// ErrLost says that a request was sent, and that its link or epoch ended
	// before its outcome came. If it was a Commit, Resolve may find its fate.
	ErrLost = errors.New("the request's outcome was lost")

	errOver      = errors.New("the transaction is over")
	errAbandoned = errors.New("the transaction was abandoned")
)

// minPatience lets a request that is at its deadline take a free backend.
const minPatience = 50 * time.Millisecond

// Stream is one transaction on one node. One goroutine uses it, but any may call
// Cancel. A goroutine may send on several streams and then receive from each in
// turn: each holds about wire.WindowBytes meanwhile.
type Stream struct {
	link  *nodeLink
	epoch wal.Epoch
	// These are its ticket's.
	arrived, born time.Time
	// commit is what to ask if the outcome of the Commit is lost.
	commit wire.Resolve
	// tagged is when that was chosen, and committing says that the Commit was sent.
	tagged     time.Time
	committing bool
	claimed    claimed
	// owed is the Data that Receive has returned and not yet credited.
	owed int

	// The rest is guarded by link.mu.
	changed sync.Cond
	id      wire.StreamID // zero until the first Send
	// outstanding says that the last request has no outcome yet, and last that
	// its outcome will end the stream.
	outstanding, last bool
	canceled          bool // the last request was
	answered          bool // any reply has come
	sent              waits.Moment
	over              error
	// leaves is when a read that may linger is due to be sent.
	leaves     time.Time
	replies    []wire.Reply
	firstReply [1]wire.Reply // spares most requests an allocation
	sharing
}

func newStream(l *nodeLink, epoch wal.Epoch, t *Ticket) *Stream {
	l.shard.streams.Add(1)
	return &Stream{link: l, epoch: epoch, arrived: t.Arrived, born: t.Born, changed: sync.Cond{L: &l.mu}, sharing: sharing{heard: t.Heard}}
}

// Shard is the stream's shard.
func (s *Stream) Shard() int { return s.link.shard.index }

// OnReplica reports whether the stream is a replica read.
func (s *Stream) OnReplica() bool { return s.epoch == 0 }

// Send sends the stream's next request, or fails with ErrNotSent. It never blocks,
// and keeps nothing of r. It fills in r's Stream and Tag, and the Epoch and Waited
// of its Open, whose After it may raise. It limits Patience to the ticket's deadline, which is also what
// zero stands for.
func (s *Stream) Send(r *wire.Request) error {
	if r.Open != nil {
		r.Open.Epoch = s.epoch
		s.limitPatience(r.Open)
	}
	s.tag(r)
	s.owed = 0

	l := s.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.id == 0 && s.over == nil {
		s.register()
	}
	if s.over != nil {
		return fmt.Errorf("%w to %s: %w", ErrNotSent, l.name, s.over)
	}
	s.committing = r.End == wire.Commit && !s.OnReplica()
	s.setOutstanding(true)
	s.last, s.canceled, r.Stream = r.End != wire.Stay, false, s.id
	// Sending under the lock keeps streams in order, and a Cancel behind its request.
	if !s.board(r) {
		l.conn.SendWithin(s.lingerFor(r), wire.KindRequest, r)
	}
	return nil
}

func (s *Stream) limitPatience(open *wire.Open) {
	open.Waited = time.Since(s.arrived)
	if left := max(MaxWait-open.Waited, minPatience); open.Patience == 0 || open.Patience > left {
		open.Patience = left
	}
	if !s.born.IsZero() {
		open.Waited += max(s.arrived.Sub(s.born), 0)
	}
}

// tagLifetime is the age at which the search for a tag would be long.
const tagLifetime = 250 * time.Millisecond

// tag gives one to a commit, and to the writes before it, which can emit it more
// cheaply. A commit needs a new one if it has output to keep with it, or if the
// search for the old one would be long. A claimed stream has one for as long as it stays open, so that a fence finds its locks.
func (s *Stream) tag(r *wire.Request) {
	commits := r.End == wire.Commit
	r.Tag, r.Fences = wire.Tag{}, 0
	if s.OnReplica() || !commits && !writes(r) && (s.claimed.fences == 0 || r.End != wire.Stay) {
		return
	}
	if s.tagged.IsZero() || commits && (len(r.Steps) > 0 || time.Since(s.tagged) > tagLifetime) {
		if s.claimed.fences != 0 {
			s.commit.Tag = s.claimed.nextTag(r)
		} else {
			_, _ = rand.Read(s.commit.Tag[:]) // it never fails
		}
		s.commit.Since, s.tagged = wal.LSN(s.link.history.Load().durable.Load()), time.Now()
	}
	r.Tag, r.Fences = s.commit.Tag, s.claimed.fences
}

func writes(r *wire.Request) bool { return flagged(r, wire.Writes) }

func flagged(r *wire.Request, flag wire.StepFlags) bool {
	return slices.ContainsFunc(r.Steps, func(step wire.Step) bool { return step.Flags&flag != 0 })
}

// lingerFor lets a read wait to share a packet. It holds no lock meanwhile, unlike a
// transaction's statement. The caller holds link.mu.
func (s *Stream) lingerFor(r *wire.Request) time.Duration {
	if r.Open == nil || r.End == wire.Stay || writes(r) {
		return 0
	}
	now := time.Now()
	wait := s.link.lingering.wait(now)
	s.leaves = now.Add(wait)
	return wait
}

func (s *Stream) register() {
	l := s.link
	switch {
	case l.ended:
		s.over = l.conn.Err()
	case s.epoch != 0 && s.epoch < l.shard.view.Load().epoch:
		s.over = errEpochOver
	default:
		l.lastID++
		s.id = wire.StreamID(l.lastID)
		if len(l.streams) == 0 {
			l.conn.Watch()
		}
		l.streams[s.id] = s
	}
}

// Receive waits for the request's next reply, whose Data is then the caller's.
// It fails with ErrLost, or with the cause of ctx, which leaves the stream as it
// was. Calling it again tells the node that the last reply has been passed on.
func (s *Stream) Receive(ctx context.Context) (wire.Reply, error) {
	if s.owed > 0 {
		s.link.conn.Send(wire.KindCredit, wire.Credit{Stream: s.id, Bytes: s.owed})
		s.owed = 0
	}
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for s.silent() {
		if !chans.Wait(ctx, &s.changed) {
			return wire.Reply{}, context.Cause(ctx)
		}
	}
	return s.pop()
}

// AnswersWithin waits a while for a reply, and leaves it for Receive.
func (s *Stream) AnswersWithin(patience time.Duration) bool {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for deadline := time.Now().Add(patience); s.silent(); {
		if !chans.WaitUntil(deadline, &s.changed) {
			return false
		}
	}
	return true
}

// silent says that Receive would wait. The caller holds link.mu, as for pop and push.
func (s *Stream) silent() bool { return len(s.replies) == 0 && s.over == nil }

func (s *Stream) pop() (reply wire.Reply, _ error) {
	if len(s.replies) == 0 {
		return reply, fmt.Errorf("%w by %s: %w", ErrLost, s.link.name, s.over)
	}
	reply, s.replies[0], s.replies = s.replies[0], wire.Reply{}, s.replies[1:]
	if reply.Outcome == wire.More && s.outstanding {
		s.owed = len(reply.Data)
	}
	return reply, nil
}

func (s *Stream) push(reply *wire.Reply) {
	if s.outstanding {
		s.land(reply)
		s.answered = true
		if len(s.replies) == 0 {
			s.replies = s.firstReply[:0]
		}
		s.replies = append(s.replies, *reply)
		s.setOutstanding(reply.Outcome == wire.More)
	}
	switch {
	case reply.Outcome >= wire.Aborted && reply.Reason != "":
		s.finish(errors.New(reply.Reason))
	case reply.Outcome >= wire.Aborted, reply.Outcome != wire.More && s.last && !reply.Misrouted:
		s.finish(errOver)
	default:
		s.changed.Signal()
	}
}

// finish takes a registered stream off its link.
func (s *Stream) finish(reason error) {
	l := s.link
	s.over = reason
	s.disband()
	s.setOutstanding(false)
	if !s.leaves.IsZero() {
		l.lingering.end(time.Since(s.leaves))
	}
	delete(l.streams, s.id)
	if len(l.streams) == 0 {
		l.conn.Unwatch()
	}
	s.changed.Signal()
}

func (s *Stream) abandon(reason error) {
	s.link.conn.Send(wire.KindCancel, wire.Cancel{Stream: s.id, Abandon: true})
	s.finish(reason)
}

// Err says why the stream is over, or is nil. An idle stream ends unasked if its
// node aborts it, or if its link or epoch ends.
func (s *Stream) Err() error {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	return s.over
}

// Cancel interrupts the outstanding request, if there is one. Receive still
// returns its true outcome.
func (s *Stream) Cancel() {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.outstanding {
		s.goAlone()
		s.canceled = true
		s.link.conn.Send(wire.KindCancel, wire.Cancel{Stream: s.id})
	}
}

// Close releases the stream, and may be repeated. If the stream is not over, the
// node rolls it back, unless a Commit or Prepare is too far along.
func (s *Stream) Close() {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.id != 0 && s.over == nil {
		s.abandon(errAbandoned)
	}
}

// Resolve finds the fate of the stream's Commit, after ErrLost or InDoubt. It
// asks each new primary in turn. The fate is Unknown if none can prove it in the
// time that the ticket has left, or before ctx ends.
func (s *Stream) Resolve(ctx context.Context, t *Ticket) wire.Answer {
	// A replica writes nothing, and neither does a transaction never told to commit.
	if !s.committing {
		return wire.Answer{Fate: wire.NotApplied}
	}
	// While the request may still be running, a missing tag proves nothing.
	if over := s.Err(); over == nil || errors.Is(over, errAbandoned) {
		return wire.Answer{Fate: wire.Unknown}
	}
	ctx, cancel := t.doubt(ctx)
	defer cancel()
	answer, err := s.link.shard.askPrimary(ctx, wire.Call{Resolve: &s.commit})
	if err != nil || answer.Error != "" {
		return wire.Answer{Fate: wire.Unknown}
	}
	return answer
}
