// Package listen keeps the channels that sessions LISTEN to, and brings each its notifications (rule 38).
//
// A session has a position on every shard, and gets what follows that. Sessions share one stream from each shard.
// One that is behind, since it has come from another router or has read slowly, has another until that catches up.
package listen

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
)

const (
	// queueBytes is how much waits for a session. The rest waits in the shards' logs.
	queueBytes = 1 << 20
	// lookEvery paces the search for added shards, vouches and old routers.
	lookEvery = 100 * time.Millisecond
	// refreshEvery bounds the age of the positions that a door has for an idle session.
	refreshEvery = 10 * time.Second
)

// Shards is a [feed.Server].
type Shards interface {
	Notifications(ctx context.Context, shard int, after changes.Position, deliver func([]changes.Notification, changes.Position)) error
	Present(ctx context.Context, shard int) (changes.Position, error)
}

// View is a [fleet.Fleet].
type View interface {
	Map() *owners.Map
	LatestVouch(shard int) uint64
}

// cursor is a position, which means nothing after a later vouch.
type cursor struct {
	_     struct{} `cbor:",toarray"`
	At    changes.Position
	Vouch uint64
}

func (c cursor) precedes(later cursor) bool {
	return cmp.Or(cmp.Compare(c.Vouch, later.Vouch), c.At.Compare(later.At)) < 0
}

// Hub holds what the listeners of one router share. It does nothing while there are none.
type Hub struct {
	shards Shards
	view   View

	mu        sync.Mutex
	listeners map[*listener]bool
	byChannel map[string]map[*listener]bool
	// streams has each shard's, the oldest first.
	streams map[int][]*stream
	// stop ends the watch, which runs while there are listeners.
	stop context.CancelFunc
}

// NewHub returns one with no listeners.
func NewHub(shards Shards, view View) *Hub {
	return &Hub{shards: shards, view: view, listeners: map[*listener]bool{}, byChannel: map[string]map[*listener]bool{}, streams: map[int][]*stream{}}
}

// stream has delivered all of a shard's notifications up to its cursor.
type stream struct {
	cursor
	shard     int
	listeners map[*listener]bool
	stop      context.CancelFunc
}

// listener is a session's part in the hub, whose mu guards it.
type listener struct {
	wake     func()
	channels []string
	places   []place
	queue    []queued
	bytes    int
	lost     error
}

// place is where a listener is on one shard. Its stream is nil while the queue is full.
type place struct {
	from   cursor
	stream *stream
}

type queued struct {
	shard int
	*changes.Notification
}

// reached is how far the listener's queue has been filled.
func (p *place) reached() cursor {
	if p.stream != nil && p.from.At.Before(p.stream.At) {
		return p.stream.cursor
	}
	return p.from
}

func (h *Hub) add(l *listener) {
	if h.listeners[l] = true; len(h.listeners) == 1 {
		var ctx context.Context
		ctx, h.stop = context.WithCancel(context.Background())
		go h.watch(ctx)
	}
	h.attach(l)
}

func (h *Hub) remove(l *listener) {
	h.tune(l, nil)
	for shard := range l.places {
		h.detach(l, shard)
	}
	if delete(h.listeners, l); len(h.listeners) == 0 {
		h.stop()
	}
}

// tune sets the channels whose notifications a listener's queue takes.
func (h *Hub) tune(l *listener, channels []string) {
	for _, name := range l.channels {
		if delete(h.byChannel[name], l); len(h.byChannel[name]) == 0 {
			delete(h.byChannel, name)
		}
	}
	for _, name := range channels {
		if h.byChannel[name] == nil {
			h.byChannel[name] = map[*listener]bool{}
		}
		h.byChannel[name][l] = true
	}
	l.channels = channels
}

// attach gives a listener a stream on every shard, which is not ahead of it.
func (h *Hub) attach(l *listener) {
	for len(l.places) < h.view.Map().Shards() {
		l.places = append(l.places, place{from: cursor{At: changes.SinceJoin}})
	}
	for shard := range l.places {
		p := &l.places[shard]
		if p.stream != nil || l.lost != nil {
			continue
		}
		if i := slices.IndexFunc(h.streams[shard], func(s *stream) bool { return s.serves(p.from) }); i >= 0 {
			p.stream = h.streams[shard][i]
		} else {
			p.stream = h.start(shard, p.from)
		}
		p.stream.listeners[l] = true
	}
}

func (s *stream) serves(c cursor) bool { return s.Vouch == c.Vouch && !c.At.Before(s.At) }

func (h *Hub) detach(l *listener, shard int) {
	p := &l.places[shard]
	s := p.stream
	if s == nil {
		return
	}
	*p = place{from: p.reached()}
	if delete(s.listeners, l); len(s.listeners) == 0 {
		s.stop()
		h.streams[shard] = slices.DeleteFunc(h.streams[shard], func(other *stream) bool { return other == s })
	}
}

func (h *Hub) start(shard int, from cursor) *stream {
	ctx, stop := context.WithCancel(context.Background())
	s := &stream{cursor: from, shard: shard, listeners: map[*listener]bool{}, stop: stop}
	h.streams[shard] = append(h.streams[shard], s)
	go func() {
		err := h.shards.Notifications(ctx, shard, from.At, func(all []changes.Notification, through changes.Position) { h.deliver(s, all, through) })
		h.mu.Lock()
		defer h.mu.Unlock()
		h.fail(s, err)
	}()
	return s
}

func (h *Hub) deliver(s *stream, all []changes.Notification, through changes.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.At == changes.SinceJoin {
		s.Vouch = h.view.LatestVouch(s.shard)
	}
	h.checkVouch(s)
	for i := range all {
		n := &all[i]
		s.At = n.At
		for l := range h.byChannel[n.Channel] {
			if s.listeners[l] && l.places[s.shard].from.At.Before(n.At) {
				h.enqueue(l, queued{s.shard, n})
			}
		}
	}
	s.At = through
	if i := slices.IndexFunc(h.streams[s.shard], func(first *stream) bool { return first.serves(s.cursor) }); i >= 0 && h.streams[s.shard][i] != s {
		for l := range s.listeners { // it has caught up with an older one
			h.detach(l, s.shard)
			h.attach(l)
		}
	}
}

func (h *Hub) enqueue(l *listener, n queued) {
	const overhead = 128
	if l.queue, l.bytes = append(l.queue, n), l.bytes+len(n.Payload)+overhead; len(l.queue) == 1 {
		l.wake()
	}
	if l.bytes >= queueBytes {
		h.detach(l, n.shard)
	}
}

// fail ends the listeners that needed what a stream can't deliver. Those that are ahead of it try another.
func (h *Hub) fail(s *stream, cause error) {
	var ahead []*listener
	for l := range s.listeners {
		if h.detach(l, s.shard); s.At.Before(l.places[s.shard].from.At) {
			ahead = append(ahead, l)
		} else {
			l.lost = fmt.Errorf("shard %d: %w", s.shard, cause)
			l.wake()
		}
	}
	for _, l := range ahead {
		h.attach(l)
	}
}

func (h *Hub) checkVouch(s *stream) {
	if s.At != changes.SinceJoin && h.view.LatestVouch(s.shard) > s.Vouch {
		h.fail(s, errVouched)
	}
}

// watch follows the shards that are added, and has idle sessions leave their positions with their doors.
func (h *Hub) watch(ctx context.Context) {
	for shards, refreshed := 0, time.Now(); chans.Sleep(ctx, lookEvery); {
		h.mu.Lock()
		for _, streams := range h.streams {
			for _, s := range slices.Clone(streams) {
				h.checkVouch(s)
			}
		}
		if now := h.view.Map().Shards(); now != shards || time.Since(refreshed) > refreshEvery {
			shards, refreshed = now, time.Now()
			for l := range h.listeners {
				if len(l.places) < shards {
					h.attach(l)
				}
				l.wake()
			}
		}
		h.mu.Unlock()
	}
}
