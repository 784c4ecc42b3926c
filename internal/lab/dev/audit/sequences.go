package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

var draws = []work{
	// A write comes first, so that the values are shown long before any commit.
	{"tickets from an argument's default", inBlock(func(a *attempt) error {
		a.Writes = a.anchors[:1]
		return inOrder(
			func() error { return a.exec(insertReceipt, a.anchors[0], a.ID) },
			func() error { return a.draw("tickets", "SELECT ticket() FROM generate_series(1, 40)") })
	})},
	{"tickets that are rolled back", inBlock(func(a *attempt) error {
		return inOrder(a.drawTickets, func() error { return errRollBack })
	})},
	// An ORM pairs its objects with their sorted ids.
	{"receipts whose numbers rise", func(a *attempt) error {
		var values []string
		for _, shard := range a.random.Perm(len(a.anchors)) {
			a.Writes = append(a.Writes, a.anchors[shard])
			values = append(values, fmt.Sprintf("(%d, 0, %d, 0)", a.anchors[shard], a.ID))
		}
		err := a.draw("receipts", "INSERT INTO receipts VALUES "+strings.Join(values, ", ")+" RETURNING number")
		if err == nil && !slices.IsSortedFunc(a.Draws, func(x, y Draw) int { return cmp.Compare(x.Value, y.Value) }) {
			return wrongAnswer("one statement's numbers don't rise: %v", a.Draws)
		}
		return err
	}},
}

const insertReceipt = "INSERT INTO receipts VALUES ($1, 0, $2, 0)"

func (a *attempt) drawTickets() error {
	return a.draw("tickets", "SELECT nextval('tickets') FROM generate_series(1, 40)")
}
