package onsale

import "time"

// History is all that a sale saw. Its times are offsets from Sale.Start on one monotonic clock.
type History struct {
	Sale     Sale
	Requests []Request
	Outages  []Outage
	// Final has one entry for each event, read after the last request ended.
	Final []EventState
}

// Sale describes one run.
type Sale struct {
	Start time.Time `json:"start"`
	// Duration is how long requests arrived. It is the planned time until the sale has ended.
	Duration time.Duration `json:"duration_ns"`
	Ramp     time.Duration `json:"ramp_ns,omitempty"`
	Workload Workload      `json:"workload"`
	Style    Style         `json:"style"`
	// Rate is 0 in a closed loop, and Clients in an open one.
	Rate    int    `json:"rate"`
	Clients int    `json:"clients,omitempty"`
	Seed    uint64 `json:"seed"`
	// Ordinary is false for an expert client.
	Ordinary bool    `json:"ordinary,omitempty"`
	Lookups  float64 `json:"lookups,omitempty"`
	// Zoneproof is false on stock PostgreSQL.
	Zoneproof bool `json:"zoneproof"`
	// Routers are host:port, in the order of the URLs, with replica URLs last.
	Routers []string `json:"routers"`
	// Events counts the events. Their ids run up from HottestEvent, in order of falling demand.
	Events       int   `json:"events"`
	Headliners   int   `json:"headliners,omitempty"`
	HottestEvent int64 `json:"hottest_event"`
	HottestShard int   `json:"hottest_shard"`
}

// Kind is what a request asks for.
type Kind string

// The kinds of request.
const (
	BuySeat      Kind = "buy_seat"
	BuyAdmission Kind = "buy_admission"
	JoinWaitlist Kind = "join_waitlist"
	ReadSeat     Kind = "read_seat"
	ReadSeats    Kind = "read_seats"
	ReadCounter  Kind = "read_counter"
	ReadOrder    Kind = "read_order"
	FindOrders   Kind = "find_orders"
)

func (k Kind) isCheckout() bool { return k == BuySeat || k == BuyAdmission || k == JoinWaitlist }

func (k Kind) readsBack() bool { return k == ReadOrder || k == FindOrders }

// Request is one wish of one buyer, with every attempt that it took.
type Request struct {
	Kind  Kind  `json:"kind"`
	Event int64 `json:"event"`
	// Order is the unique key of a checkout, or the order that is read back.
	Order   int64 `json:"order,omitempty"`
	Replica bool  `json:"replica,omitempty"`
	// Due is the intended start, from which the buyer's wait runs.
	Due time.Duration `json:"due_ns"`
	// Attempts is never empty. An order's row names the attempt that wrote it, by its index here.
	Attempts []Attempt `json:"attempts"`
}

func (r *Request) last() *Attempt { return &r.Attempts[len(r.Attempts)-1] }

// End is when the buyer had the final outcome.
func (r *Request) End() time.Duration { return r.last().Return }

// Outcome is what an attempt told the buyer.
type Outcome string

// The outcomes of an attempt.
const (
	// OK is a read that was answered, or an acknowledged commit.
	OK Outcome = "ok"
	// Taken means that the seat was sold already, so the checkout rolled back.
	Taken Outcome = "taken"
	// Duplicate means that the order's key exists: an earlier attempt, in doubt, was applied.
	Duplicate Outcome = "duplicate"
	// Failed means that nothing was applied, or ever may be.
	Failed Outcome = "failed"
	// Unknown means that the commit may be applied, once at most.
	Unknown Outcome = "unknown"
)

// served reports whether the buyer has what they came for.
func (o Outcome) served() bool { return o == OK || o == Duplicate }

// noRouter is the Router of an attempt that found every router down.
const noRouter = -1

// Attempt is one transaction on one connection.
type Attempt struct {
	Router  int           `json:"router"`
	Call    time.Duration `json:"call_ns"`
	Return  time.Duration `json:"return_ns"`
	Outcome Outcome       `json:"outcome"`
	// Code is the SQLSTATE of a Failed or Unknown attempt, or a word for a failure that had none.
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	// Seat is the seat that BuySeat tried, or the first that ReadSeats read. It is otherwise admission.
	Seat int64 `json:"seat,omitempty"`
	// Version is what a checkout wrote: the seat's performance, or the count of admissions sold.
	// The count is 0 if the answer that held it never came.
	Version int64 `json:"version,omitempty"`
	// Seen is what a read returned: versions, or for a read-back the attempt that wrote the order.
	Seen []int64 `json:"seen,omitempty"`
}

// Outage is a time when a router failed its health checks. It starts at the last one that it passed.
type Outage struct {
	Router int           `json:"router"`
	From   time.Duration `json:"from_ns"`
	Until  time.Duration `json:"until_ns"`
}

// EventState is one snapshot of an event's rows.
type EventState struct {
	Event int64 `json:"event"`
	Shard int   `json:"shard,omitempty"`
	// Versions holds the count of admissions sold, then each seat's performance, indexed by seat.
	Versions []int64 `json:"versions"`
	Orders   []Order `json:"orders"`
}

// Order is a row of the orders table.
type Order struct {
	ID      int64 `json:"id"`
	Attempt int64 `json:"attempt"`
	Seat    int64 `json:"seat,omitempty"`
}
