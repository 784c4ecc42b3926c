package onsale

import (
	"fmt"
	"slices"
	"strings"
)

// An event's rows are registers whose versions only rise, which is what lets the checker order
// millions of operations without searching.
//
// A seat's version is the last performance that it was sold for. Buyers go round the seats, one
// performance a lap, so a sale never sells out and its tables of seats never grow. The counter's
// version is the number of admissions sold.
const (
	// admission stands for the counter wherever a seat is named. Seats count from 1.
	admission = 0
	// waitlist is the seat of an order that bought nothing.
	waitlist       = -1
	seatsPerEvent  = 512
	seatsPerRow    = 8
	ordersPerBuyer = 2
)

// Registers counts an event's counter and seats.
const Registers = 1 + seatsPerEvent

// seatVersion is impossible for a seat that is held, which no other transaction may ever see.
const seatVersion = "CASE state WHEN 'held' THEN -1 ELSE performance END"

var (
	selectSeat  = &statement{"select_seat", `SELECT ` + seatVersion + ` FROM onsale_seats WHERE event_id = $1 AND id = $2`}
	selectSeats = &statement{"select_seats", `SELECT ` + seatVersion + ` FROM onsale_seats
		WHERE event_id = $1 AND id BETWEEN $2 AND $3 ORDER BY id`}
	selectCounter = &statement{"select_counter", `SELECT capacity - remaining FROM onsale_events WHERE event_id = $1`}
	selectOrder   = &statement{"select_order", `SELECT attempt FROM onsale_orders WHERE event_id = $1 AND id = $2`}
	findOrders    = &statement{"find_orders", `SELECT id, attempt FROM onsale_orders WHERE buyer = $1`}
)

// offer returns a fresh offer or, if behind is positive, one that was made to an earlier buyer.
func (e *event) offer(behind int64) int64 {
	if made := e.offered.Load(); behind > 0 && made >= behind {
		return made - behind
	}
	return e.offered.Add(1) - 1
}

// seatOf gives each load machine seats of its own, since they don't share their count of offers.
func (s share) seatOf(offer int64) (seat, performance int64) {
	seats := int64(seatsPerEvent / s.of)
	return int64(s.index)*seats + offer%seats + 1, offer/seats + 1
}

// run makes one attempt on a connection, and fills in what it learned.
func (b *buyer) run(c *conn, a *Attempt) error {
	switch b.Kind {
	case BuySeat, BuyAdmission, JoinWaitlist:
		return b.checkout(c, a)
	case ReadSeat:
		a.Seat = b.seat
		return b.readVersions(c, a, 1, selectSeat, b.Event, a.Seat)
	case ReadSeats:
		return b.readSeatMap(c, a)
	case ReadCounter:
		return b.readVersions(c, a, 1, selectCounter, b.Event)
	case FindOrders:
		return a.answer(b.findOrder(c))
	default:
		return a.answer(b.readBack(c, selectOrder, b.Event, b.Order))
	}
}

// readSeatMap reads the seats around the latest offer, which are those that are changing.
func (b *buyer) readSeatMap(c *conn, a *Attempt) error {
	seats := int64(seatsPerRow)
	if b.seller.cfg.Furnished {
		seats = seatsPerSection
	}
	latest, _ := b.seller.share.seatOf(max(0, b.event.offered.Load()-1))
	a.Seat = latest - (latest-1)%seats
	return b.readVersions(c, a, int(seats), selectSeats, b.Event, a.Seat, a.Seat+seats-1)
}

// readVersions reads count registers. Early in a sale, a replica is within its promise if it has
// not replayed the set-up yet, so finding nothing is an answer.
func (b *buyer) readVersions(c *conn, a *Attempt, count int, s *statement, args ...int64) error {
	versions, err := c.queryExactly(count, s, args...)
	if err != nil && b.Replica && a.Call <= maxStaleness {
		if code := asFailure(err).code; code == codeNoTable || code == codeWrong && len(versions) == 0 {
			err = nil
		}
	}
	return a.answer(versions, err)
}

func (a *Attempt) answer(values []int64, err error) error {
	if err == nil {
		a.Outcome, a.Seen = OK, slices.Clone(values)
	}
	return err
}

// queryExactly runs a statement that must return count values.
func (c *conn) queryExactly(count int, s *statement, args ...int64) ([]int64, error) {
	values, err := c.query(s, args...)
	if err == nil && len(values) != count {
		err = &failure{code: codeWrong, message: fmt.Sprintf("%s returned %d values, not %d", s.name, len(values), count)}
	}
	return values, err
}

// buyerOf gives each buyer a few orders, mostly for different events, and an id that no other sale has.
func (s *Sale) buyerOf(order int64) int64 { return s.HottestEvent<<9 + order/ordersPerBuyer }

// findOrder lists the buyer's orders, and returns the attempt in each row of the one just placed.
func (b *buyer) findOrder(c *conn) (attempts []int64, err error) {
	sale := &b.seller.sale
	rows, err := b.readBack(c, findOrders, sale.buyerOf(b.Order))
	for row := range slices.Chunk(rows, 2) {
		if len(row) != 2 || sale.buyerOf(row[0]) != sale.buyerOf(b.Order) {
			return nil, &failure{code: codeWrong, message: fmt.Sprintf("the buyer of order %d was shown %v", b.Order, row)}
		}
		if row[0] == b.Order {
			attempts = append(attempts, row[1])
		}
	}
	return attempts, err
}

// readBack runs a query that must see the buyer's checkout.
func (b *buyer) readBack(c *conn, s *statement, args ...int64) ([]int64, error) {
	if !b.Replica {
		return c.query(s, args...)
	}
	// The reset keeps this buyer's token from making the next one's reads fresher than promised.
	c.sendCommand("SET " + tokenSetting + " = '" + strings.ReplaceAll(b.token, "'", "''") + "'")
	c.sendQuery(s, args...)
	c.sendCommand("RESET " + tokenSetting)
	err := c.exchange(answerLimit)
	return c.values, err
}
