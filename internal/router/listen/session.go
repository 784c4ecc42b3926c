package listen

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/changes/calls"
	"zoneproof/internal/router/pgmsg"
)

// maxChannels bounds one session's, which a door keeps.
const maxChannels = 10_000

var errVouched = errors.New("it has been vouched for")

// Change is a LISTEN, or an UNLISTEN whose empty channel stands for all.
type Change struct {
	Channel string
	Listens bool
}

// channels has, for each of a session's, the shards' positions when it began to listen there.
// Those of one commit share a slice. After a move it is nil, unless the session has yet to pass it.
type channels map[string][]cursor

// Session is one session's channels. Only its goroutine uses it.
type Session struct {
	hub  *Hub
	wake func()
	// heard is nil until the session has listened.
	*heard
}

type heard struct {
	// next is what the transaction that is committing would leave, or nil.
	channels, next channels
	// listener is nil while there are no channels.
	listener *listener
	// given is how far the client has been told, as of givenAt.
	given   []cursor
	givenAt time.Time
	// adopted has the starts of a bookmark's channels.
	adopted channels
	// The door lacks the channels, or the positions.
	newChannels, newPositions bool
}

// NewSession returns one that calls wake, on any goroutine, when it should Deliver. That must not block.
func (h *Hub) NewSession(wake func()) Session { return Session{hub: h, wake: wake} }

// Listening reports whether it has a channel.
func (s *Session) Listening() bool { return s.heard != nil && s.listener != nil && len(s.channels) > 0 }

// Prepare comes before the commit of a transaction with changes. From then on no notification of its new channels is missed.
func (s *Session) Prepare(ctx context.Context, all []Change) error {
	if s.heard == nil {
		s.heard = new(heard)
	}
	next := channels{}
	maps.Copy(next, s.channels)
	var present []cursor
	for _, c := range all {
		_, has := next[c.Channel]
		since, had := s.channels[c.Channel]
		switch {
		case !c.Listens && c.Channel == "":
			clear(next)
		case !c.Listens:
			delete(next, c.Channel)
		case has:
		case had:
			next[c.Channel] = since
		default:
			if present == nil {
				present = make([]cursor, s.hub.view.Map().Shards())
			}
			next[c.Channel] = present
		}
	}
	if len(next) > maxChannels {
		return pgmsg.PastLimit("channels that one session listens to", maxChannels, "Use fewer channels, and tell events apart by their payloads.")
	}
	if err := s.hub.findPresent(ctx, present); err != nil {
		return err
	}
	if s.next = next; s.listener == nil {
		s.given = present
	}
	s.subscribe()
	return nil
}

func (h *Hub) findPresent(ctx context.Context, present []cursor) error {
	asking, ctx := errgroup.WithContext(ctx)
	for shard := range present {
		asking.Go(func() (err error) {
			for c := &present[shard]; ; { // a vouch meanwhile leaves the position's era in doubt
				c.Vouch = h.view.LatestVouch(shard)
				if c.At, err = h.shards.Present(ctx, shard); err != nil || c.Vouch == h.view.LatestVouch(shard) {
					return err
				}
			}
		})
	}
	return asking.Wait()
}

// End follows each transaction.
func (s *Session) End(committed bool) {
	if s.heard == nil || s.next == nil {
		return
	}
	if committed {
		s.channels, s.newChannels, s.newPositions = s.next, true, true
	}
	s.next = nil
	s.subscribe()
}

// Close ends the session's listening.
func (s *Session) Close() {
	if s.heard != nil {
		s.channels, s.next = nil, nil
		s.subscribe()
	}
}

// subscribe tells the hub of the channels.
func (s *Session) subscribe() {
	h, names := s.hub, slices.AppendSeq(slices.Collect(maps.Keys(s.channels)), maps.Keys(s.next))
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.listener == nil && len(names) > 0 {
		s.listener = &listener{wake: s.wake}
		for _, from := range s.given {
			s.listener.places = append(s.listener.places, place{from: from})
		}
		h.add(s.listener)
	}
	switch {
	case len(names) > 0:
		h.tune(s.listener, names)
	case s.listener != nil:
		h.remove(s.listener)
		s.listener, s.given = nil, nil
	}
}

// Deliver adds the notifications that have come to the output, between transactions. An error must end the session.
func (s *Session) Deliver(out *pgmsg.Output) *pgconn.PgError {
	if !s.Listening() {
		return nil
	}
	queue, lost := s.take()
	for _, n := range queue {
		if since, listens := s.channels[n.Channel]; listens && (n.shard >= len(since) || since[n.shard].precedes(cursor{At: n.At, Vouch: s.given[n.shard].Vouch})) {
			out.Send(&pgproto3.NotificationResponse{PID: n.PID, Channel: n.Channel, Payload: n.Payload})
		}
	}
	if lost == nil {
		return nil
	}
	return &pgconn.PgError{
		Severity: "FATAL", Code: calls.CodeGone, Message: "terminating connection because notifications may have been missed",
		Detail: lost.Error(), Hint: "Connect and LISTEN again, and then look for what has changed.",
	}
}

func (s *Session) take() (queue []queued, lost error) {
	h, l := s.hub, s.listener
	h.mu.Lock()
	defer h.mu.Unlock()
	queue, l.queue, l.bytes = l.queue, nil, 0
	if len(queue) > 0 || s.newPositions || time.Since(s.givenAt) > refreshEvery/2 {
		h.attach(l)
		s.given, s.givenAt, s.newPositions = make([]cursor, len(l.places)), time.Now(), true
		for shard := range l.places {
			s.given[shard] = l.places[shard].reached()
		}
	}
	return queue, l.lost
}
