package onsale

import (
	"maps"
	"slices"
)

// checkOrders compares what each buyer was told with the orders that exist, and gives the registers
// every write that was acknowledged or turned out to be applied.
func (c *eventCheck) checkOrders() {
	c.orders = make(map[int64]Order, len(c.final.Orders))
	for _, order := range c.final.Orders {
		if _, twice := c.orders[order.ID]; twice {
			c.flag(DoubledOrder, "order %d has two rows", order.ID)
		}
		c.orders[order.ID] = order
	}
	unclaimed := maps.Clone(c.orders)
	for _, r := range c.requests {
		switch {
		case r.Kind.isCheckout():
			delete(unclaimed, r.Order)
			c.checkCheckout(r)
		case r.Kind.readsBack() && r.last().Outcome == OK:
			c.checkReadBack(r)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unclaimed)) {
		c.flag(WrongFinalState, "order %d exists, but nobody placed it", id)
	}
}

func (c *eventCheck) checkCheckout(r *Request) {
	last := r.last()
	if last.Outcome == OK {
		c.addWrite(r, last)
	}
	order, exists := c.orders[r.Order]
	if !exists {
		if last.Outcome.served() {
			c.flag(LostOrder, "%s ended as %q, but the order is gone", last.describe(r), last.Outcome)
		}
		return
	}
	if order.Attempt < 0 || order.Attempt >= int64(len(r.Attempts)) || order.Seat != r.Attempts[order.Attempt].Seat {
		c.flag(WrongFinalState, "order %d has attempt %d and seat %d, which its buyer never sent", order.ID, order.Attempt, order.Seat)
		return
	}
	applied := &r.Attempts[order.Attempt]
	switch {
	case applied.Outcome == OK:
		return
	case applied.Outcome == Duplicate:
		c.flag(DoubledOrder, "%s met its own row, so it ran twice", applied.describe(r))
	case applied.Outcome != Unknown:
		c.flag(AppliedAfterFailure, "%s ended as %q %s, but its order exists", applied.describe(r), applied.Outcome, applied.Code)
	case last.Outcome == OK:
		c.flag(DoubledOrder, "%s was applied, and its retry was acknowledged too", applied.describe(r))
	}
	c.addWrite(r, applied)
}

func (c *eventCheck) checkReadBack(r *Request) {
	a := r.last()
	order, exists := c.orders[r.Order]
	switch {
	case len(a.Seen) == 0:
		c.flag(OwnWriteMissed, "%s did not find the buyer's order", a.describe(r))
	case len(a.Seen) > 1:
		c.flag(DoubledOrder, "%s found %d rows", a.describe(r), len(a.Seen))
	case exists && a.Seen[0] != order.Attempt:
		c.flag(UncommittedRead, "%s saw the row of attempt %d, but attempt %d was applied", a.describe(r), a.Seen[0], order.Attempt)
	}
}

// checkFinalVersions does the arithmetic: the counter fell once for each order of an admission,
// and each seat was last sold for the performance of its last order.
func (c *eventCheck) checkFinalVersions() {
	if len(c.final.Versions) != 1+seatsPerEvent {
		c.flag(WrongFinalState, "%d rows of its counter and %d seats exist", len(c.final.Versions), seatsPerEvent)
		return
	}
	var admissions int64
	for _, order := range c.final.Orders {
		if order.Seat == admission {
			admissions++
		}
	}
	if sold := c.final.Versions[admission]; sold != admissions {
		c.flag(WrongFinalState, "the counter fell by %d for %d orders", sold, admissions)
	}
	for seat, version := range c.final.Versions {
		if latest := c.registers[int64(seat)].latest(); version != latest {
			c.flag(WrongFinalState, "%s ended at version %d, but its last sale wrote %d", registerName(int64(seat)), version, latest)
		}
	}
}
