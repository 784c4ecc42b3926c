package txn

import (
	"errors"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/globalindex"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// Request is some steps of a statement, for one shard.
type Request struct {
	// Steps have the types of shard 0. They are not changed.
	Steps []wire.Step
	// End is Stay unless the part is to end with the request. Last ends it afterwards, unless it has written.
	End  wire.End
	Last bool
	// Sink is nil if the output is not wanted. Embedding is that of the rows' place.
	Sink      pgmsg.Sink
	Embedding []uint32
	// Full, if set, says when the pgmsg.Sink wants no more. The request is then canceled.
	Full func() bool
	// Catalog is the one that planned the steps, or nil if any will do. OnlyReads says that their text does.
	Catalog   *catalog.Catalog
	OnlyReads bool
	// Footprint has the rows that it may read, if it takes a snapshot (rule 19).
	Footprint *footprint.Footprint
	// Basis is what sent it to its shard, if it uses sharded rows (rule 31).
	Basis *owners.Basis

	// Stores are the values for which it is likely to need entries.
	Stores []wire.Value

	// The rest says how to open a part, if the transaction has none on the shard.
	Scope wire.Scope
	Key   uint64
	// Whole says that the statement only reads, and is all that the part will do.
	Whole bool
	// NeverIdle says that the part waits only while other shards work.
	NeverIdle bool
	// OutOfOrder says that the transaction may hold backends that it would have taken later. It waits only briefly for this one.
	OutOfOrder bool
	// Outside makes it a transaction of its own, beside the client's.
	Outside bool
}

// Fan is one request for each of some shards.
type Fan struct {
	Shards  []int
	Request func(shard int) Request
	// Width is how many may be under way at once now. If it is nil, maxFanOut may.
	Width func() int
	// Before and After, if set, surround each shard's output, which comes in the order of Shards.
	// After is left out if the request fails. Requests with [wire.PausesTriggers] have several such rounds of output.
	Before func(shard int)
	After  func(shard int) error
	// Held, if set, has the rows that the requests must read on one cut.
	Held *footprint.Footprint
	// Snapshot has those of its tables that they read with their snapshot.
	Snapshot footprint.Tables
	// Turns has the order in which the shards go on, if their requests have [wire.PausesTurns].
	Turns []int

	// changed are the requests that have paused before their triggers.
	changed []*exchange
}

// Run makes a fan's requests, and returns the first error.
func (co *Coordinator) Run(f Fan) error {
	if f.Held != nil {
		return co.runHeld(f)
	}
	return co.run(f, co.onTrial)
}

// run shows each exchange to a function, if it is given one, before it starts.
func (co *Coordinator) run(f Fan, see func(*exchange)) error {
	if f.Width == nil {
		f.Width = func() int { return MaxFanOut }
	}
	err := co.fanOut(f.Shards, f.Width, func(shard int) (*exchange, error) {
		x, err := co.exchangeFor(shard, f.Request(shard))
		if err == nil && see != nil {
			see(x)
		}
		return x, err
	}, func(x *exchange) error {
		f.before(x.part.shard)
		return f.finish(x)
	})
	return f.fireTriggers(err)
}

func (f *Fan) before(shard int) {
	if f.Before != nil {
		f.Before(shard)
	}
}

func (f *Fan) after(shard int) error {
	if f.After == nil {
		return nil
	}
	return f.After(shard)
}

func (f *Fan) finish(x *exchange) error {
	if err := x.finish(); errors.Is(err, errPaused) {
		f.changed = append(f.changed, x)
		return f.after(x.part.shard)
	} else if err != nil {
		return err
	}
	if p, tx := x.part, &x.co.Tx; tx.part(p.shard) == p && (x.request.End != wire.Stay || x.last && !p.wrote) {
		tx.Leave(p.shard)
	}
	return f.after(x.part.shard)
}

func (co *Coordinator) exchangeFor(shard int, r Request) (_ *exchange, err error) {
	if r.Steps, err = co.stepsFor(shard, r.Steps); err != nil {
		return nil, err
	}
	var p *part
	if r.Outside {
		p = co.outsider(shard)
		p.open.Scope = r.Scope
	} else {
		p = co.join(co.placeOf(shard, &r), r.Whole)
	}
	if r.NeverIdle {
		p.open.IdleLockTimeout = 0
	}
	x := co.newExchange(p, r.Steps, r.End, r.Sink)
	x.last, x.embedding, x.full, x.basis = r.Last, r.Embedding, r.Full, r.Basis
	x.outOfOrder = r.OutOfOrder && x.opens
	if len(r.Stores) > 0 {
		co.expectEntries(shard, globalindex.EntriesOf(r.Stores))
	}
	if r.Catalog != nil {
		x.request.Catalog = r.Catalog.Version
	}
	if r.OnlyReads {
		x.readsUnder = r.Catalog
	}
	if r.Footprint != nil {
		x.request.Footprint.Add(r.Footprint)
	}
	return x, nil
}

// stepsFor returns steps with their parameters' types as a shard knows them.
func (co *Coordinator) stepsFor(shard int, steps []wire.Step) (_ []wire.Step, err error) {
	steps = slices.Clone(steps)
	for i := 0; i < len(steps) && err == nil; i++ {
		steps[i].ParamTypes, err = co.TypesFor(shard, steps[i].ParamTypes)
	}
	return steps, err
}
