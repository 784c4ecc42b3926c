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
	// Snapshots are those that consumers read to their end.
	Snapshots []Snapshot
	// Faults names the faults that were played to their end.
	Faults []string
	// Excuses lists the times at which the manual allows more than usual.
	Excuses []Excuse
	// Outages lists the times at which only one of a shard's seats could flush.
	Outages []Outage
	// Moves lists the times of the faults that a door should have hidden from its clients.
	Moves []Span
	// DoorKills lists the times of those that killed it.
	DoorKills []Span
	// RoundTrips counts the slices of keys that went to another shard and back.
	RoundTrips int
	// CachedReads counts those that nodes answered without PostgreSQL.
	CachedReads int
	// Incidents are the violations that were seen on the cluster itself, such as a crash.
	Incidents []Violation
	// Inspected means that each seat's own copy was looked at afterwards.
	Inspected bool
	// Unread means that the tables and streams could not be read, so only the answers can be judged.
	Unread bool
}

// Excuse allows something to the requests that overlap it.
type Excuse struct {
	Span
	// Code is an error that they may get.
	Code string `json:",omitempty"`
	// Delays means that this time doesn't count against a limit.
	Delays bool `json:",omitempty"`
}

// Outage is a time in which no write to a shard can be made durable.
type Outage struct {
	Span
	Shard int
}

// Snapshot is one shard's rows, at a position of its stream.
type Snapshot struct {
	Shard    int
	Position string
	Rows     []Row
}

// Span is an interval of time.
type Span struct{ Start, End time.Duration }

func (s Span) length() time.Duration { return s.End - s.Start }

func (s Span) overlap(other Span) time.Duration {
	return max(0, min(s.End, other.End)-max(s.Start, other.Start))
}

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
	ID int64
	// Trade is the family of requests that Kind belongs to.
	Trade, Kind string
	Router      int
	// Session is the same for the requests of one connection.
	Session int64
	// Opened is when that connection was asked for.
	Opened time.Duration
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
	// HoldsState means that the session may have an advisory lock or a cursor.
	HoldsState bool `json:",omitempty"`
	// Prompt means that it waits for no lock, so only a failover can delay it.
	Prompt bool `json:",omitempty"`
	// Calm means that it waits for no lock, and that every failover was long over when it was sent.
	Calm bool `json:",omitempty"`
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
	// Local means that no commit moves an amount of that Sum between shards.
	Local bool `json:",omitempty"`
	// Unordered means that of two commits on different shards, it may show only the later.
	Unordered bool `json:",omitempty"`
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
	// Deleted means that Row is gone. No client deletes a recorded row.
	Deleted bool `json:",omitempty"`
	// Other means that the line has no recorded row, and is kept only because it ends a transaction.
	Other bool `json:",omitempty"`
	// Moved means that Row has only changed its shard. Tenure orders its lines on different shards.
	Moved  bool  `json:",omitempty"`
	Tenure int64 `json:",omitempty"`
	// Hash covers the line's bytes.
	Hash uint64
}
