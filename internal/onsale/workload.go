package onsale

import (
	"cmp"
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
	admission     = 0
	seatsPerEvent = 512
	seatsPerRow   = 8
)

// seatVersion is impossible for a seat that is held, which no other transaction may ever see.
const seatVersion = "CASE state WHEN 'held' THEN -1 ELSE performance END"

var (
	holdSeat = &statement{"hold_seat", `UPDATE onsale_seats SET state = 'held', performance = $3
		WHERE event_id = $1 AND id = $2 AND performance < $3 RETURNING performance`}
	sellSeat = &statement{"sell_seat", `UPDATE onsale_seats SET state = 'sold'
		WHERE event_id = $1 AND id = $2 AND state = 'held' RETURNING performance`}
	sellAdmission = &statement{"sell_admission", `UPDATE onsale_events SET remaining = remaining - 1
		WHERE event_id = $1 RETURNING capacity - remaining`}
	insertOrder = &statement{"insert_order", `INSERT INTO onsale_orders (event_id, id, attempt, seat_id)
		VALUES ($1, $2, $3, $4)`}
	selectSeats = &statement{"select_seats", `SELECT ` + seatVersion + ` FROM onsale_seats
		WHERE event_id = $1 AND id BETWEEN $2 AND $3 ORDER BY id`}
	selectCounter = &statement{"select_counter", `SELECT capacity - remaining FROM onsale_events WHERE event_id = $1`}
	selectOrder   = &statement{"select_order", `SELECT attempt FROM onsale_orders WHERE event_id = $1 AND id = $2`}
)

// offer returns a fresh offer or, if behind is positive, one that was made to an earlier buyer.
func (e *event) offer(behind int64) int64 {
	if made := e.offered.Load(); behind > 0 && made >= behind {
		return made - behind
	}
	return e.offered.Add(1) - 1
}

func seatOf(offer int64) (seat, performance int64) {
	return offer%seatsPerEvent + 1, offer/seatsPerEvent + 1
}

// run makes one attempt on a connection, and fills in what it learned.
func (b *buyer) run(c *conn, a *Attempt) error {
	switch b.Kind {
	case BuySeat:
		return b.checkout(c, a, b.buySeat)
	case BuyAdmission:
		return b.checkout(c, a, b.buyAdmission)
	case ReadSeats:
		// The row of the latest offer is the one that is changing.
		latest := max(0, b.event.offered.Load()-1)
		a.Seat, _ = seatOf(latest - latest%seatsPerRow)
		return b.readVersions(c, a, seatsPerRow, selectSeats, b.Event, a.Seat, a.Seat+seatsPerRow-1)
	case ReadCounter:
		return b.readVersions(c, a, 1, selectCounter, b.Event)
	default:
		return a.answer(b.readOrder(c))
	}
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

func (b *buyer) readOrder(c *conn) ([]int64, error) {
	if !b.Replica {
		return c.query(selectOrder, b.Event, b.Order)
	}
	// The reset keeps this buyer's token from making the next one's reads fresher than promised.
	c.sendCommand("SET " + tokenSetting + " = '" + strings.ReplaceAll(b.token, "'", "''") + "'")
	c.sendQuery(selectOrder, b.Event, b.Order)
	c.sendCommand("RESET " + tokenSetting)
	err := c.exchange(answerLimit)
	return c.values, err
}

// checkout runs body in a transaction, and commits it unless body fails or finds the seat taken.
func (b *buyer) checkout(c *conn, a *Attempt, body func(*conn, *Attempt) error) error {
	err := c.command("BEGIN")
	if err == nil {
		err = body(c, a)
	}
	if err == nil && a.Outcome != Taken {
		err = commit(c, a)
		b.token = c.token
		return err
	}
	if err != nil && asFailure(err).code == codeUniqueKey {
		a.Outcome, err = Duplicate, nil
	}
	if c.inBlock && !c.broken {
		// What the transaction saw is provisional until its rollback succeeds.
		err = cmp.Or(err, c.command("ROLLBACK"))
	}
	return err
}

func commit(c *conn, a *Attempt) error {
	switch err := c.command("COMMIT"); {
	case err != nil:
		if asFailure(err).code != codeRetry {
			a.Outcome = Unknown
		}
		return err
	case c.rolledBack:
		return &failure{code: codeWrong, message: "COMMIT rolled back a transaction that had no error"}
	default:
		a.Outcome = OK
		return nil
	}
}

func (b *buyer) buySeat(c *conn, a *Attempt) error {
	a.Seat, a.Version = seatOf(b.offer)
	held, err := c.query(holdSeat, b.Event, a.Seat, a.Version)
	if err != nil {
		return err
	}
	if len(held) == 0 {
		a.Outcome = Taken
		return nil
	}
	if err := b.placeOrder(c, a); err != nil {
		return err
	}
	_, err = c.queryExactly(1, sellSeat, b.Event, a.Seat)
	return err
}

// buyAdmission locks the counter last, to hold the hottest row for one round trip only.
func (b *buyer) buyAdmission(c *conn, a *Attempt) error {
	if err := b.placeOrder(c, a); err != nil {
		return err
	}
	sold, err := c.queryExactly(1, sellAdmission, b.Event)
	if err == nil {
		a.Version = sold[0]
	}
	return err
}

func (b *buyer) placeOrder(c *conn, a *Attempt) error {
	_, err := c.query(insertOrder, b.Event, b.Order, int64(len(b.Attempts)-1), a.Seat)
	return err
}
