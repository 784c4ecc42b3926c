package commits

import (
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wal"
)

// Settlement says how far the commits have come that PostgreSQL can show of some rows (rule 1).
type Settlement int

const (
	// Unsettled rows may show a commit that has yet to come to the gate.
	Unsettled Settlement = iota
	// AtGate rows show none that has not come there.
	AtGate
	// Settled rows show only commits that have passed it.
	Settled
)

// keySlots bounds the counts. Keys that share a slot unsettle each other.
const keySlots = 1 << 12

// census counts some commits on this shard alone, by their keys.
type census struct {
	byKey  [keySlots]int32
	anyKey int32
}

func (c *census) add(rows *footprint.Footprint, by int32) {
	if !rows.OnlyKeys() {
		c.anyKey += by
	}
	for _, mark := range rows.Marks() {
		c.byKey[mark%keySlots] += by
	}
}

func (c *census) has(rows *footprint.Footprint) bool {
	return c.anyKey != 0 || slices.ContainsFunc(rows.Marks(), func(mark uint32) bool { return c.byKey[mark%keySlots] != 0 })
}

// Commit is one that may show, and has not passed the gate. Each of its methods is called once, in either order.
type Commit struct {
	order *Order
	rows  footprint.Footprint
	// follows is a position before its record.
	follows wal.LSN
}

// Unsettle must come before PostgreSQL is sent what may commit changes to some rows, unless that finishes a part.
func (o *Order) Unsettle(rows *footprint.Footprint) *Commit {
	c := &Commit{order: o, rows: *rows, follows: o.durable()}
	c.count(1, &o.beforeGate, &o.ungated)
	return c
}

// Queued says that it has come to the gate, after PostgreSQL was done with it.
func (c *Commit) Queued() { c.count(-1, &c.order.beforeGate) }

// Passed says that a round has passed which began after that.
func (c *Commit) Passed() { c.count(-1, &c.order.ungated) }

// Withdraw stands for both, if it has changed nothing or another Commit covers it. It does nothing to nil.
func (c *Commit) Withdraw() {
	if c != nil {
		c.count(-1, &c.order.beforeGate, &c.order.ungated)
	}
}

func (c *Commit) count(by int32, in ...*census) {
	c.order.mu.Lock()
	defer c.order.mu.Unlock()
	for _, census := range in {
		census.add(&c.rows, by)
	}
	switch showing := &c.order.showing; {
	case in[0] != &c.order.beforeGate:
	case by > 0:
		showing.underWay[c] = struct{}{}
	default:
		delete(showing.underWay, c)
		showing.wake()
	}
}

// Settlement is that of all that has been read of some rows by now, and of the catalog and the map. A nil order has none settled.
func (o *Order) Settlement(rows *footprint.Footprint) Settlement {
	if o == nil || !rows.Empty() && !rows.OnlyKeys() {
		return Unsettled
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, parts := range [...]map[string]*part{o.parts, o.ending} {
		for _, p := range parts {
			if !p.changes.OnlyKeys() || p.changes.Overlaps(rows) {
				return Unsettled
			}
		}
	}
	switch {
	case !o.ungated.has(rows):
		return Settled
	case !o.beforeGate.has(rows):
		return AtGate
	}
	return Unsettled
}

// EndsDurable reports whether the durable position covers every part that has been finished. It is false of nil.
func (o *Order) EndsDurable() bool {
	if o == nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.ending) == 0
}

// Used has the rows of all the stream's requests so far.
func (s *Stream) Used() *footprint.Footprint { return &s.used }
