package sim

import (
	"context"
	"net"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/twophase"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
	"zoneproof/internal/zoneloss"
)

// node is a model of the links and the status of package serve. Replicas serve no reads.
type node struct {
	*place
	world *world
	zone  topology.Zone

	mu     sync.Mutex
	term   *term // nil unless it believes that it leads
	status wire.Status
	// peers has the last link of each run of a router.
	peers map[uint64]*peer
}

// peer is a router's link.
type peer struct {
	node    *node
	conn    *link.Conn
	attempt uint64
	report  atomic.Pointer[zoneloss.Report]
	ctx     context.Context
	// running has its streams, and settled is closed once those and earlier links' have ended.
	running sync.WaitGroup
	settled chan struct{}

	mu      sync.Mutex
	streams map[wire.StreamID]*stream
}

var replicaStatus = wire.Status{Role: wire.Replica, Catalog: 1, Revision: schema.Revision}

func (n *node) publish(t *term, status wire.Status) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.term = t; !reflect.DeepEqual(status, n.status) {
		n.status = status
		for _, p := range n.peers {
			p.conn.Send(wire.KindStatus, status)
		}
	}
}

func (n *node) leads() *term {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.term
}

// serve announces a term and its orphans, until it ends.
func (n *node) serve(t *term) {
	defer n.publish(nil, replicaStatus)
	status := wire.Status{Role: wire.Primary, Epoch: t.epoch, Admitting: true, InUse: true, Fences: t.fences.Generation(), Catalog: 1, Revision: schema.Revision}
	for n.publish(t, status); chans.Sleep(t.ctx, 50*time.Millisecond); n.publish(t, status) {
		status.Orphans = t.orphans()
	}
}

// dropLinks is what a node's death does to them.
func (n *node) dropLinks() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.peers {
		p.conn.Fail(net.ErrClosed)
	}
}

func decoded[T any](frame link.Frame) (message T) {
	if err := frame.Decode(&message); err != nil {
		panic(err)
	}
	return message
}

// handle keeps the rules of wire.Hello.
func (n *node) handle(ctx context.Context, raw net.Conn, from topology.Zone) {
	ctx, end := context.WithCancel(ctx)
	p := &peer{node: n, conn: link.New(raw), ctx: ctx, settled: make(chan struct{}), streams: map[wire.StreamID]*stream{}}
	report := zoneloss.Report{From: n.world.topology.Zones[from]}
	p.report.Store(new(report))
	defer close(p.settled)
	defer p.running.Wait()
	defer end()
	defer func() { _ = p.conn.Close() }()
	frame, err := p.conn.Receive()
	if err != nil || !n.join(p, decoded[wire.Hello](frame)) {
		return
	}
	for frame, err = p.conn.Receive(); err == nil; frame, err = p.conn.Receive() {
		switch frame.Kind {
		case wire.KindRequest:
			p.take(decoded[wire.Request](frame))
		case wire.KindCancel:
			if st := p.stream(decoded[wire.Cancel](frame).Stream); st != nil {
				st.abort()
			}
		case wire.KindSilence:
			report.Silent = decoded[wire.Silence](frame).Zone
			p.report.Store(new(report))
		case wire.KindCall:
			call := decoded[wire.Call](frame)
			n.world.spawn(func(context.Context) {
				answer := p.answer(call)
				answer.ID = call.ID
				p.conn.Send(wire.KindAnswer, answer)
			})
		}
	}
}

func (n *node) join(p *peer, hello wire.Hello) bool {
	n.mu.Lock()
	earlier := n.peers[hello.Run]
	p.attempt = hello.Attempt
	newest := earlier == nil || earlier.attempt < p.attempt
	if newest {
		n.peers[hello.Run] = p
		p.conn.Send(wire.KindStatus, n.status)
	}
	n.mu.Unlock()
	if newest && earlier != nil {
		earlier.conn.Fail(net.ErrClosed)
		<-earlier.settled
	}
	return newest
}

func (p *peer) stream(id wire.StreamID) *stream {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.streams[id]
}

// offer asks the other routers for a courier.
func (p *peer) offer(errand *wire.Errand) {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	for _, other := range p.node.peers {
		if other != p {
			other.conn.Send(wire.KindErrand, errand)
		}
	}
}

func (p *peer) Watch()   { p.conn.Watch() }
func (p *peer) Unwatch() { p.conn.Unwatch() }

func (t *term) orphans() []string {
	t.participants.Disown(func(owner twophase.Link) bool { return owner.(*peer).ctx.Err() != nil })
	t.participants.Expire(time.Second)
	orphans, _ := t.participants.Orphans(time.Since(t.began), t.order, func() ([]string, error) { return t.listPrepared(), nil })
	return orphans
}
