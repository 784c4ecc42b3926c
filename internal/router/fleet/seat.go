package fleet

import (
	"context"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// greetingTimeout bounds a dial, and then the wait for the first status.
	greetingTimeout = 3 * time.Second
	// The longest waits between dials, for a shard with and without a primary.
	// A link that lasts longer than the first starts them afresh.
	calmRedial   = time.Second
	urgentRedial = 250 * time.Millisecond
)

// seat keeps one link at a time to one node.
type seat struct {
	shard *shard
	zone  topology.Zone
	// hurry cuts a wait between dials short.
	hurry    chan struct{}
	attempts uint64
	// refusal is set while dials fail for the node's certificate or release.
	refusal atomic.Pointer[error]
}

func (s *seat) keepLinked(ctx context.Context) {
	for failures := 0; ; failures++ {
		if s.serveLink(ctx) > calmRedial {
			failures = 0
		}
		limit := calmRedial
		if s.shard.view.Load().turn == 0 {
			limit = urgentRedial
		}
		if !chans.SleepUnless(ctx, backoff(failures, limit), s.hurry) {
			return
		}
	}
}

// serveLink dials the node and reads the link until it ends. It returns how long
// the link lasted.
func (s *seat) serveLink(ctx context.Context) time.Duration {
	f := s.shard.fleet
	var l *nodeLink
	err := s.paced(ctx, func() (err error) {
		l, err = s.dial(ctx)
		return err
	})
	if _, invalid := errors.AsType[x509.CertificateInvalidError](err); invalid || errors.Is(err, link.ErrTooOld) {
		s.refusal.Store(new(err))
	} else {
		s.refusal.Store(nil)
	}
	if err != nil {
		f.config.Log.Debug("cannot reach a node", "err", err)
		return 0
	}
	defer link.CloseWith(ctx, l.conn)()
	linked := time.Now()
	s.attempts++
	// The pong comes before the first status, so the round trip is known by the
	// time that anything watches the link.
	l.conn.Ping()
	l.conn.Send(wire.KindHello, wire.Hello{Run: f.run, Attempt: s.attempts})
	err = l.read()
	if ctx.Err() == nil && l.greeted {
		f.config.Log.Info("link ended", "node", l.name, "err", err)
	}
	return time.Since(linked)
}

func (s *seat) dial(ctx context.Context) (*nodeLink, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	f := s.shard.fleet
	t := f.Topology()
	if s.shard.index >= len(t.Shards) {
		return nil, ErrUnreachable
	}
	name, place := t.NodeName(s.shard.index, s.zone), t.Shards[s.shard.index].Seats[s.zone]
	raw, err := f.config.Dial(ctx, place.Address, name, link.Queries)
	if err != nil {
		return nil, err
	}
	return &nodeLink{
		shard: s.shard, zone: s.zone, name: name, place: place, conn: link.NewShared(raw),
		streams: map[wire.StreamID]*Stream{}, calls: map[uint64]chan<- wire.Answer{},
	}, nil
}
