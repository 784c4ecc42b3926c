package feeder

import (
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

const (
	// maxDelivered bounds the entries of one call.
	maxDelivered = 8 * wire.MaxEntries
	// keptReceipts is enough for the oldest listing whose watermark could still count.
	keptReceipts = 64
)

// cargo has what a feeder knows of each shard, and makes the deliveries from that. It does no I/O.
type cargo struct{ shards []*shard }

type shard struct {
	// listing is the last of its outbox, or nil.
	listing *listing
	// stored are rows of that outbox whose entries are durable.
	stored []wire.Posted
	// receipts are those that it has given, the oldest first.
	receipts []receipt
}

type listing struct {
	*wire.Listing
	// asked is the round at whose start it was.
	asked   uint64
	skipped []owners.Range
	// durable says which rows' entries are.
	durable []bool
}

type receipt struct {
	wire.Receipt
	// taken is the round during which it was.
	taken uint64
}

// delivery is a call, with the rows that it has.
type delivery struct {
	wire.Deliver
	rows []row
}

type row struct {
	shard   *shard
	listing *listing
	place   int
}

func (c *cargo) grow(shards int) {
	for len(c.shards) < shards {
		c.shards = append(c.shards, new(shard))
	}
}

// takeStored returns each row once. If the shard never hears of one, it lists it again.
func (c *cargo) takeStored(index int) (stored []wire.Posted) {
	stored, c.shards[index].stored = c.shards[index].stored, nil
	return stored
}

// load replaces a shard's listing, which the new one repeats unless its rows were stored.
func (c *cargo) load(index int, asked uint64, skipped []owners.Range, l *wire.Listing) {
	c.shards[index].listing = &listing{l, asked, skipped, make([]bool, len(l.Rows))}
}

// deal returns a delivery for each shard that is free, and nil for the others. One has a listing's
// watermark only if it has all of that listing's rows for the shard whose entries are not durable yet.
func (c *cargo) deal(m *owners.Map, free func(shard int) bool) []*delivery {
	deliveries := make([]*delivery, len(c.shards))
	for keeper := range deliveries {
		if free(keeper) {
			deliveries[keeper] = &delivery{Deliver: wire.Deliver{Watermarks: make([]wire.Watermark, 0, len(c.shards))}}
		}
	}
	for source, s := range c.shards {
		l := s.listing
		if l == nil {
			continue
		}
		for place, posted := range l.Rows {
			if d := deliveries[m.ShardOf(posted.Entry.Value.Hash)]; d != nil && !l.durable[place] && !d.full() {
				d.add(source, row{s, l, place})
			}
		}
		for keeper, d := range deliveries {
			if d != nil && !d.full() && l.covers(m.Ranges(keeper)) {
				after := c.shards[keeper].receiptBefore(l.asked)
				d.Watermarks = append(d.Watermarks, wire.Watermark{Through: l.Through, Unsettled: l.Unsettled, Calm: l.Calm, After: after})
			}
		}
	}
	return deliveries
}

func (d *delivery) full() bool { return len(d.rows) >= maxDelivered }

func (d *delivery) add(source int, r row) {
	if last := len(d.Additions) - 1; last < 0 || d.Additions[last].Shard != source {
		d.Additions = append(d.Additions, &wire.AddEntries{Shard: source})
	}
	addition := d.Additions[len(d.Additions)-1]
	addition.Entries, d.rows = append(addition.Entries, r.listing.Rows[r.place].Entry), append(d.rows, r)
}

// covers reports whether it has all of its outbox's rows in some ranges.
func (l *listing) covers(ranges []owners.Range) bool {
	return l.Whole && !slices.ContainsFunc(l.skipped, func(skipped owners.Range) bool { return slices.ContainsFunc(ranges, skipped.Overlaps) })
}

// receiptBefore returns the last that the shard had given before a round began.
func (s *shard) receiptBefore(round uint64) wire.Receipt {
	for _, r := range slices.Backward(s.receipts) {
		if r.taken < round {
			return r.Receipt
		}
	}
	return 0
}

// delivered takes a shard's answer, which came during a round.
func (c *cargo) delivered(index int, d *delivery, round uint64, given wire.Receipt) {
	for _, r := range d.rows {
		r.listing.durable[r.place] = true
		r.shard.stored = append(r.shard.stored, r.listing.Rows[r.place])
	}
	s := c.shards[index]
	s.receipts = append(s.receipts[max(len(s.receipts)+1-keptReceipts, 0):], receipt{given, round})
}
