package copyrows

import (
	"slices"

	"zoneproof/internal/stepwise"
)

// Numbering gives rows further columns after they have been dealt, so that their values can depend on which
// shards get rows. Nothing may be taken from a hand while it has rows that wait for theirs.
type Numbering struct {
	dealer *Dealer
	format Format
	rows   []dealtRow
	// headed has the shards whose header has the columns' names.
	headed  []bool
	stopped bool
}

// dealtRow is where a row starts in a shard's hand.
type dealtRow struct{ shard, start int32 }

// Number has all rows that are dealt from now on wait for [Numbering.Give].
func (d *Dealer) Number(f Format) *Numbering {
	n, shardOf := &Numbering{dealer: d, format: f, headed: make([]bool, len(d.Hands))}, d.shardOf
	d.shardOf = func(key []byte) (int, bool) {
		shard, ok := shardOf(key)
		if !ok {
			shard = d.Lead
		}
		if !n.stopped {
			n.rows = append(n.rows, dealtRow{int32(shard), int32(len(d.hand(shard).Data))})
		}
		return shard, true
	}
	return n
}

// Stop leaves all rows as they are. It can't follow Give.
func (n *Numbering) Stop() { n.rows, n.stopped = nil, true }

// Waiting counts the rows that wait, and lists their shards in order.
func (n *Numbering) Waiting() (rows int, shards []int) {
	for _, r := range n.rows {
		if i, found := slices.BinarySearch(shards, int(r.shard)); !found {
			shards = slices.Insert(shards, i, int(r.shard))
		}
	}
	return len(n.rows), shards
}

// Give puts some columns before all others. Next gives their values for each row that waits, in the client's order.
func (n *Numbering) Give(names []string, next func() ([][]byte, error)) error {
	hands := n.dealer.Hands
	// old has each hand's data as it was, of which the first so many bytes are done.
	old, done := make([][]byte, len(hands)), make([]int32, len(hands))
	var p prefix
	for _, r := range n.rows {
		values, err := next()
		if err != nil {
			return err
		}
		p.set(n.format, names, values)
		h := hands[r.shard]
		if old[r.shard] == nil {
			old[r.shard], h.Data = h.Data, nil
		}
		if !n.headed[r.shard] && n.format.Header {
			h.Data = append(h.Data, p.header...)
		}
		n.headed[r.shard] = true
		data := old[r.shard]
		h.Data, done[r.shard] = stepwise.Append(h.Data, data[done[r.shard]:r.start]), r.start
		if p.binary {
			h.Data, done[r.shard] = p.appendCount(h.Data, data[r.start:]), r.start+countBytes
		}
		h.Data = append(h.Data, p.row...)
	}
	for shard, data := range old {
		if data != nil {
			hands[shard].Data = stepwise.Append(hands[shard].Data, data[done[shard]:])
		}
	}
	n.rows = n.rows[:0]
	return nil
}
