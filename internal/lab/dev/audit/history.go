package audit

import (
	"fmt"
	"time"
)

// History is all that the clients of one round sent and were told, and what the
// cluster held afterwards. Times count from the start of the round, on one clock.
type History struct {
	Requests []*Request
	// Guards names the kind of lock that protects each guarded counter.
	Guards map[int64]string
	// Silences lists, for each router, when it was slow to answer a health check.
	Silences [][]Span
	// Deliveries has, for each shard, its stream's lines as they arrived: during
	// the round, with repeats, and in a last reading from the start.
	Deliveries [][]Delivery
	// Stored is the tables' content at the end.
	Stored []Row
}

// Span is an interval of time.
type Span struct{ Start, End time.Duration }

func (s Span) length() time.Duration { return s.End - s.Start }

// Row is a counter or a receipt. Each write of a counter adds one to Version and
// puts its request's ID in Writer, so a row says exactly which writes it reflects.
// A receipt is only ever inserted, and has Version 0. No two counters share a key.
type Row struct {
	Key     int64 `json:"k"`
	Version int64 `json:"v"`
	Writer  int64 `json:"writer"`
	Balance int64 `json:"balance"`
}

// Outcome is what a client may conclude about its transaction.
type Outcome string

// The outcomes.
const (
	Committed  Outcome = "committed"
	NotApplied Outcome = "not applied"
	Unknown    Outcome = "unknown"
)

// Request is one transaction.
type Request struct {
	ID     int64
	Kind   string
	Router int
	Span
	Outcome Outcome
	// Code is the SQLSTATE of Error. It is empty if the connection broke.
	Code, Error string `json:",omitempty"`
	// Expects lists the codes, besides a failover's, that this request may rightly get.
	Expects []string `json:",omitempty"`
	// Writes has the key of each row that the request changes if it commits.
	Writes  []int64  `json:",omitempty"`
	Results []Result `json:",omitempty"`
	// Draws has the values of sequences that it was shown, whatever its outcome.
	Draws []Draw `json:",omitempty"`
	// Repeats means that it read one row twice, under a lock that keeps writers out.
	Repeats bool `json:",omitempty"`
	// Prompt means that it waits for no lock, so only a failover can delay it.
	Prompt bool `json:",omitempty"`
}

func (r *Request) String() string {
	return fmt.Sprintf("request %d (%s, router %d, %.4f to %.4f s, %s)",
		r.ID, r.Kind, r.Router, r.Start.Seconds(), r.End.Seconds(), r.Outcome)
}

// Result is the answer to one statement.
type Result struct {
	Span
	Rows []Row `json:",omitempty"`
	// Sum is the total of all balances, if the statement asked for that.
	Sum *int64 `json:",omitempty"`
	// ParcelsOf is the request whose parcels the statement looked up, if it did.
	ParcelsOf int64 `json:",omitempty"`
	// Replica means that the session allowed a replica to answer.
	Replica bool `json:",omitempty"`
	// TokenOf is the request whose token the session had been given.
	TokenOf int64 `json:",omitempty"`
}

// Draw is one value of a sequence.
type Draw struct {
	Sequence string
	Value    int64
}

// Delivery is an unbroken reading of a stream: the lines that follow a position.
type Delivery struct {
	After string
	Lines []Line
}

// Line is a change to one of the round's tables.
type Line struct {
	Position string
	Row      Row
	Last     bool
	// Hash covers the line's bytes.
	Hash uint64
}
