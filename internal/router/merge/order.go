package merge

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
)

// order is how the rows of sorted results interleave.
type order struct {
	// keys number the keys that the rows carry, and columns describe them.
	keys    []key
	columns []column
	// peers and distinct are those of the shape.
	peers    int
	distinct bool
	// comparers is nil unless the router can compare every key. Sql then has
	// PostgreSQL sort them, and give each one's position and group.
	comparers []comparer
	sql       string
}

// picks yields, for each next row, the offer that has it and whether it is a peer of the last.
type picks = iter.Seq2[int, bool]

func (c *compiler) newOrder(s *shape, columns []column) *order {
	o := &order{keys: slices.Clone(s.keys), columns: columns, peers: s.peers, distinct: s.distinct}
	for i := range o.keys {
		o.keys[i].column = i
		if compare := comparerFor(columns[i]); compare != nil {
			o.comparers = append(o.comparers, compare)
		}
	}
	if len(o.comparers) == len(o.keys) {
		return o
	}
	group := "n"
	if o.comparers = nil; o.peers > 0 {
		group = "pg_catalog.rank() OVER (ORDER BY " + orderBy(o.keys[:o.peers]) + ")"
	}
	o.sql = "SELECT n, " + group + " AS peers FROM " + rowsOf(columns, len(c.Params.Values)) + " ORDER BY " + orderBy(o.keys) + ", n"
	return o
}

// interleave merges sorted lists of rows. Of equal rows, an earlier list's come first.
func (o *order) interleave(shards Shards, offers [][]row) (picks, error) {
	if o.comparers != nil {
		return o.interleaveHere(slices.Clone(offers)), nil
	}
	keys := newArrays(o.columns)
	var owners []int
	for i, offer := range offers {
		for _, r := range offer {
			keys.add(r.keys)
			owners = append(owners, i)
		}
	}
	pages, err := shards.Run(nil, Statement{SQL: o.sql, Params: keys.params(), Formats: []int16{pgtype.BinaryFormatCode}}, 0)
	return func(yield func(int, bool) bool) {
		var previous []byte
		for _, body := range pages[0].Rows {
			n, group := cut(body[countBytes:])
			if !yield(owners[binary.BigEndian.Uint32(n)-1], bytes.Equal(group, previous)) {
				return
			}
			previous = group
		}
	}, err
}

// interleaveHere keeps the offers that have rows in the order of their first.
func (o *order) interleaveHere(offers [][]row) picks {
	before := func(a, b int) int {
		if c := o.compare(offers[a][0].keys, offers[b][0].keys, len(o.keys)); c != 0 {
			return c
		}
		return a - b
	}
	return func(yield func(int, bool) bool) {
		var queue []int
		for i, offer := range offers {
			if len(offer) > 0 {
				queue = append(queue, i)
			}
		}
		slices.SortFunc(queue, before)
		for previous := []byte(nil); len(queue) > 0; {
			first := queue[0]
			keys := offers[first][0].keys
			if !yield(first, o.peers > 0 && previous != nil && o.compare(previous, keys, o.peers) == 0) {
				return
			}
			if previous, offers[first] = keys, offers[first][1:]; len(offers[first]) == 0 {
				queue = queue[1:]
				continue
			}
			place, _ := slices.BinarySearchFunc(queue[1:], first, before)
			copy(queue, queue[1:place+1])
			queue[place] = first
		}
	}
}

// compare orders two rows by their first keys.
func (o *order) compare(a, b []byte, count int) (c int) {
	for i, k := range o.keys[:count] {
		var x, y []byte
		x, a = cut(a)
		y, b = cut(b)
		switch {
		case x == nil && y == nil:
		case x == nil || y == nil:
			if c = 1; (x == nil) == k.nullsFirst {
				c = -1
			}
		case k.descending:
			c = o.comparers[i](y, x)
		default:
			c = o.comparers[i](x, y)
		}
		if c != 0 {
			break
		}
	}
	return c
}
