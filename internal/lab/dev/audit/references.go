package audit

import (
	"context"
	"slices"
)

// Rates are counters in a reference table. A join with an account makes that account's shard show its copy.

const ratesByAccount = "SELECT r.k, r.v, r.writer, r.balance FROM rates r, accounts a WHERE r.k = $1 AND a.k "

var rateWrites = []work{
	{"rate change", (*attempt).changeRate},
	{"rate change and transfer", inBlock(func(a *attempt) error { return inOrder(a.changeRate, a.transfer) })},
}

var rateReads = []work{
	{"rate on one shard", func(a *attempt) error {
		key := pick(a.random, a.counters["rates"])
		return a.read([]int64{key}, ratesByAccount+"= $2", key, a.someAccounts(1)[0])
	}},
	{"rate on every shard", func(a *attempt) error {
		key := pick(a.random, a.counters["rates"])
		if err := a.read(slices.Repeat([]int64{key}, len(a.accounts)), ratesByAccount+"> 0", key); err != nil {
			return err
		}
		if copies := slices.Compact(slices.Clone(a.Results[0].Rows)); len(copies) > 1 {
			return wrongAnswer("one statement read the copies %+v", copies)
		}
		return nil
	}},
}

// changeRate stores a random value, which each copy would get wrong if it ran the statement itself.
func (a *attempt) changeRate() error {
	key := pick(a.random, a.counters["rates"])
	return a.write([]int64{key}, "UPDATE rates SET v = v + 1, writer = $2, balance = random() * 1e9 WHERE k = $1 RETURNING "+columns, key, a.ID)
}

// A venue is a row of a reference table, and deleting it cascades to its events. Nobody learns of a venue until
// it is locked. So an event must wait for that lock, and no event that was stored is ever deleted.

var openVenue = work{"new venue", func(a *attempt) error { return a.exec("INSERT INTO venues VALUES ($1)", a.ID) }}

func openAndCloseVenue(ctx context.Context, c *client) {
	if opened := c.send(ctx, c.primary(), openVenue); opened.Outcome == Committed {
		c.send(ctx, c.primary(), closeVenue(opened.ID))
	}
	sleep(ctx, c.upTo(1000*ms))
}

func closeVenue(id int64) work {
	return work{"venue under a lock", inBlock(func(a *attempt) error {
		if err := a.exec("SELECT FROM venues WHERE id = $1 FOR UPDATE", id); err != nil {
			return err
		}
		select {
		case a.lockedVenues <- id:
		default:
		}
		if sleep(a.ctx, a.upTo(60*ms)); a.random.IntN(2) == 0 {
			return nil
		}
		return a.exec("DELETE FROM venues WHERE id = $1", id)
	})}
}

func bookLockedVenue(ctx context.Context, c *client) {
	select {
	case id := <-c.lockedVenues:
		c.send(ctx, c.primary(), bookVenue(id))
	case <-ctx.Done():
	}
}

func bookVenue(id int64) work {
	return work{"event at a locked venue", func(a *attempt) error {
		a.Expects, a.Writes = []string{codeNoParent}, []int64{pick(a.random, a.anchors)}
		return a.exec("INSERT INTO events VALUES ($1, 0, $2, 0, $3)", a.Writes[0], a.ID, id)
	}}
}
