package txn

import (
	"context"
	"time"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/globalindex"
	"zoneproof/internal/wire"
)

// indexReader is a [globalindex.Reader].
type indexReader struct{ co *Coordinator }

func (r indexReader) Map() *owners.Map                 { return r.co.View.Map() }
func (r indexReader) AllShards() []int                 { return r.co.AllShards() }
func (r indexReader) AvailableShard(preferred int) int { return r.co.AvailableShard(preferred) }

func (r indexReader) OnPrimaries() bool { return r.co.Tx.OnPrimaries() }

func (r indexReader) Wide() bool { return r.co.Tx.Wide() }

func (r indexReader) Search(search wire.FindEntries) (wire.Found, error) {
	co := r.co
	co.Interrupt.Watch()
	ticket := fleet.Ticket{Arrived: co.arrival()}
	defer co.Waiting.End(co.Waiting.Begin())
	found := co.fleet.FindShards(co.Interrupt.Ctx, search, ticket)
	return found, context.Cause(co.Interrupt.Ctx)
}

func (r indexReader) Unsettled() (shards []int, others bool) { return r.co.token.Unsettled() }

func (r indexReader) Demand() *wire.Demand { return r.co.token.Demand() }

func (r indexReader) Written() (shards []int) {
	for _, p := range r.co.Tx.parts {
		if p.wrote {
			shards = append(shards, p.shard)
		}
	}
	return shards
}

func (r indexReader) Mark() (startOver func() bool) {
	co, fresh := r.co, r.co.Tx.Untouched()
	co.Out.FlushIfDue()
	mark := co.Out.Position()
	return func() bool {
		rewound := co.MayRunAgain(co.command) && co.Out.Rewind(mark)
		if rewound && fresh {
			co.Tx.LeaveAll()
		}
		return rewound
	}
}

// placeOf lets a lookup that reads a shard in one request count there as a read by key, which the node can group with others.
func (s *State) placeOf(shard int, r *Request) *Place {
	if !s.Lookups.Narrowed() || !r.Whole || r.End != wire.Commit || r.Scope != wire.ManyShards {
		return &Place{Shard: shard, Scope: r.Scope, Key: r.Key}
	}
	return &Place{Shard: shard, Scope: wire.OneKey, Key: s.Lookups.Key()}
}

// expectEntries starts to write those that a shard is likely to ask for.
func (co *Coordinator) expectEntries(shard int, entries []wire.Entry) {
	co.Tx.entries.Expect(co.Interrupt.life, co.fleet, shard, entries, fleet.Ticket{Arrived: co.arrival()})
}

// listEntries comes before a request is sent.
func (x *exchange) listEntries() (err error) {
	x.request.Entries, err = x.co.Tx.entries.For(x.co.fleet, x.part.shard, x.request.End, x.await)
	return err
}

func (x *exchange) await(written <-chan struct{}) error {
	defer x.co.Waiting.End(x.co.Waiting.Begin())
	defer func() { x.started = time.Now() }() // its own shard has had no part in this wait
	select {
	case <-written:
		return nil
	case <-x.ctx.Done():
		return context.Cause(x.ctx)
	}
}

// takeEntries deals with those that a reply lists.
func (x *exchange) takeEntries(reply *wire.Reply) {
	switch co := x.co; {
	case len(reply.Entries) == 0:
	case reply.Outcome != wire.More:
		co.expectEntries(x.part.shard, reply.Entries)
	default:
		ticket := fleet.Ticket{Arrived: co.arrival()}
		// A large transaction may take long over its entries, and only the time of a failover counts as waiting.
		waited, err := globalindex.Write(x.ctx, co.fleet, x.part.shard, reply.Entries, ticket)
		if waited {
			co.Waiting.cover(ticket.Arrived)
		}
		x.unwritten = err
		x.part.stream.Resume(err != nil)
	}
}
