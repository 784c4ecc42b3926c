package audit

import (
	"cmp"
	"slices"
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
		a.shuffleAnchors()
		return inOrder(func() error { return a.draw("receipts", a.insertReceipts()+" RETURNING number") }, a.expectRising)
	}},
}

// Clients that need keys at the same time share a router's draws.
var keyRuns = []work{
	{"serial keys that rise", func(a *attempt) error { return inOrder(a.drawKey, a.drawKey, a.drawKey, a.drawKey, a.expectRising) }},
}

func (a *attempt) drawKey() error {
	return a.draw("orders", "INSERT INTO orders DEFAULT VALUES RETURNING k")
}

func (a *attempt) expectRising() error {
	if !slices.IsSortedFunc(a.Draws, func(x, y Draw) int { return cmp.Compare(x.Value, y.Value) }) {
		return wrongAnswer("its numbers don't rise: %v", a.Draws)
	}
	return nil
}

const insertReceipt = "INSERT INTO receipts VALUES ($1, 0, $2, 0)"

func (a *attempt) drawTickets() error {
	return a.draw("tickets", "SELECT nextval('tickets') FROM generate_series(1, 40)")
}
