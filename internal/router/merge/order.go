package merge

import (
	"bytes"
	"encoding/binary"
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
	// sql sorts keys, and gives each one's position and group.
	sql string
}

// pick says that the next row is one of some offer's.
type pick struct {
	offer int
	peer  bool
}

func (c *compiler) newOrder(s *shape, columns []column) *order {
	o := &order{keys: slices.Clone(s.keys), columns: columns, peers: s.peers, distinct: s.distinct}
	for i := range o.keys {
		o.keys[i].column = i
	}
	group := "n"
	if o.peers > 0 {
		group = "pg_catalog.rank() OVER (ORDER BY " + orderBy(o.keys[:o.peers]) + ")"
	}
	o.sql = "SELECT n, " + group + " AS peers FROM " + rowsOf(columns, len(c.Params.Values)) + " ORDER BY " + orderBy(o.keys) + ", n"
	return o
}

// interleave merges sorted lists of rows. Of equal rows, an earlier list's come first.
func (o *order) interleave(shards Shards, offers [][]row) ([]pick, error) {
	keys := newArrays(o.columns)
	var owners []int
	for i, offer := range offers {
		for _, r := range offer {
			keys.add(r.keys)
			owners = append(owners, i)
		}
	}
	pages, err := shards.Run(nil, Statement{SQL: o.sql, Params: keys.params(), Formats: []int16{pgtype.BinaryFormatCode}})
	if err != nil {
		return nil, err
	}
	picks := make([]pick, len(pages[0].Rows))
	var previous []byte
	for i, body := range pages[0].Rows {
		n, group := cut(body[countBytes:])
		picks[i], previous = pick{offer: owners[binary.BigEndian.Uint32(n)-1], peer: bytes.Equal(group, previous)}, group
	}
	return picks, nil
}
