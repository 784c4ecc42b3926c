package config

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

const (
	maxTopologyBytes = 16 << 20
	exchangeTimeout  = 10 * time.Second
	// A version that was refused is not fetched again for this long.
	exchangePause = time.Second
)

// LearnTopology takes note that a node has some version. If that differs from
// the one in use, they swap documents in the background, and each keeps the newer.
func (p *Process) LearnTopology(ctx context.Context, version uint64, address, name string) {
	if t, _ := p.Topology.Current(); version == t.Version || !p.exchanging.CompareAndSwap(false, true) {
		return
	}
	p.exchanges.Go(func() {
		defer time.AfterFunc(exchangePause, func() { p.exchanging.Store(false) })
		conn, err := p.Endpoint.Dial(ctx, address, name, link.Topology)
		if err == nil {
			defer link.CloseWith(ctx, conn)()
			err = p.ExchangeTopology(ctx, conn, name)
		}
		if err != nil && ctx.Err() == nil {
			p.Log.Warn("keeping the topology in use", "peer", name, "err", err)
		}
	})
}

// ExchangeTopology is the link.Handler for link.Topology. Both ends run it.
func (p *Process) ExchangeTopology(_ context.Context, conn net.Conn, peer string) error {
	if err := conn.SetDeadline(time.Now().Add(exchangeTimeout)); err != nil {
		return err
	}
	ours, _ := p.Topology.Current()
	sent := make(chan error, 1)
	go func() { sent <- json.NewEncoder(conn).Encode(ours) }()
	var theirs topology.Topology
	err := json.NewDecoder(io.LimitReader(conn, maxTopologyBytes)).Decode(&theirs)
	if err = errors.Join(err, <-sent); err != nil {
		return err
	}
	switch err := p.Topology.Offer(&theirs); {
	case errors.Is(err, topology.ErrNotNewer):
	case err != nil:
		return err
	default:
		p.Log.Info("adopted a topology", "version", theirs.Version, "from", peer)
	}
	return nil
}
