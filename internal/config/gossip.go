package config

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

// Stamp says which topology a process holds.
//
// An exchange is a series of JSON values. Each end sends its stamp. The one with the higher version then
// sends its document, or the difference from the other's, and the other its stamp again.
type Stamp struct {
	Version uint64 `json:"version"`
	Digest  string `json:"digest"`
	// Refused says why the process did not take the document that it was sent.
	Refused string `json:"refused,omitempty"`
}

// greeting is the first stamp of an exchange.
type greeting struct {
	Stamp
	// TakesDifferences is always set. The previous release sends a whole topology to a peer without it.
	TakesDifferences bool `json:"takes_differences,omitempty"`
}

// news holds one of the two.
type news struct {
	*topology.Topology
	Difference *topology.Difference `json:"difference,omitempty"`
}

// StampOf returns a topology's stamp.
func StampOf(t *topology.Topology) Stamp { return Stamp{Version: t.Version, Digest: t.Digest()} }

// LearnTopology takes note that a node has some version. If that differs from
// the one in use, they swap documents in the background, and each keeps the newer.
func (p *Process) LearnTopology(ctx context.Context, version uint64, address, name string) {
	t, _ := p.Topology.Current()
	if version == t.Version || !p.exchanging.CompareAndSwap(false, true) {
		return
	}
	p.exchanges.Go(func() {
		defer time.AfterFunc(exchangePause, func() { p.exchanging.Store(false) })
		if _, err := p.SwapTopology(ctx, t, address, name); err != nil && ctx.Err() == nil {
			p.Log.Warn("keeping the topology in use", "peer", name, "err", err)
		}
	})
}

// SwapTopology offers a version to the named process, or adopts that process's if
// it is newer. It returns what that process then holds, even with an error if the
// process answered.
func (p *Process) SwapTopology(ctx context.Context, offered *topology.Topology, address, name string) (Stamp, error) {
	conn, err := p.Endpoint.Dial(ctx, address, name, link.Topology)
	if err != nil {
		return Stamp{}, err
	}
	defer link.CloseWith(ctx, conn)()
	return p.exchange(conn, offered, name)
}

// ExchangeTopology is the link.Handler for link.Topology.
func (p *Process) ExchangeTopology(_ context.Context, conn net.Conn, peer string) error {
	ours, _ := p.Topology.Current()
	_, err := p.exchange(conn, ours, peer)
	return err
}

func (p *Process) exchange(conn net.Conn, ours *topology.Topology, peer string) (theirs Stamp, err error) {
	if err := conn.SetDeadline(time.Now().Add(exchangeTimeout)); err != nil {
		return Stamp{}, err
	}
	out, in := json.NewEncoder(conn), json.NewDecoder(io.LimitReader(conn, maxTopologyBytes))
	var hello greeting
	if err := errors.Join(out.Encode(greeting{StampOf(ours), true}), in.Decode(&hello)); err != nil {
		return Stamp{}, err
	}
	theirs = hello.Stamp
	switch {
	case theirs.Version > ours.Version:
		return theirs, p.receive(in, out, ours, peer)
	case theirs.Version < ours.Version:
		if err = out.Encode(p.newsFor(hello, ours)); err == nil {
			err = in.Decode(&theirs)
		}
		if theirs.Refused != "" {
			err = fmt.Errorf("%s refused %s", peer, theirs.Refused)
		}
	}
	return theirs, err
}

func (p *Process) newsFor(peer greeting, ours *topology.Topology) news {
	if held := p.Topology.Recent(peer.Version); peer.TakesDifferences && held != nil && held.Digest() == peer.Digest {
		return news{Difference: ours.Since(held)}
	}
	return news{Topology: ours}
}

func (p *Process) receive(in *json.Decoder, out *json.Encoder, ours *topology.Topology, peer string) (err error) {
	got := news{Topology: new(topology.Topology)}
	if err := in.Decode(&got); err != nil {
		return err
	}
	newer := got.Topology
	if got.Difference != nil {
		newer, err = got.Difference.Apply(ours)
	}
	if err == nil {
		err = p.Topology.Offer(newer)
	}
	held, _ := p.Topology.Current()
	answer := StampOf(held)
	switch {
	case errors.Is(err, topology.ErrNotNewer):
		err = nil
	case err != nil:
		answer.Refused = err.Error()
	default:
		p.Log.Info("adopted a topology", "version", newer.Version, "from", peer)
	}
	return errors.Join(err, out.Encode(answer))
}
