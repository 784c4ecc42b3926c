package audit

import (
	"fmt"
	"slices"
)

// Promise is something that the checker can find broken.
type Promise string

// The promises.
const (
	Durable      Promise = "acknowledged writes last"
	TwoZones     Promise = "two zones flush a write before it is acknowledged"
	AtMostOnce   Promise = "a write is applied once at most"
	Aborted      Promise = "a failed write is never applied"
	Atomic       Promise = "a commit is applied whole"
	TrueRows     Promise = "results show only committed rows"
	Linearizable Promise = "primaries are linearizable"
	SeenWhole    Promise = "a commit that was seen in part is seen whole"
	OneMoment    Promise = "a statement sees all of a commit or none"
	Exclusive    Promise = "a lock guards rows on other shards"
	Fresh        Promise = "replicas are at most 5 s stale"
	Token        Promise = "a token shows its writes"
	Sequences    Promise = "a sequence gives no value twice"
	Errors       Promise = "only the contract's errors reach a client"
	InTime       Promise = "a write ends within 10 s"
	StreamStable Promise = "every delivery of a stream is the same"
	StreamOrder  Promise = "a stream is in commit order"
	StreamWhole  Promise = "a stream rebuilds the tables"
	RightAnswer  Promise = "a statement gives PostgreSQL's answer"
	InOrder      Promise = "a statement that sees a commit sees the earlier ones"
	ShardWhole   Promise = "a replica shows all of a commit's part or none"
	Forward      Promise = "a session's reads never go back"
	Steady       Promise = "writes go on while a fault lasts"
	SnapshotTrue Promise = "a snapshot is the stream's state at its position"
	StaysUp      Promise = "no process ends by itself"
	Mends        Promise = "every shard becomes whole again"
	Repairs      Promise = "a damaged page is replaced"
	Explains     Promise = "a shard that waits for a vouch says so, and serves after it"
	Survives     Promise = "with a zone down, a shard serves again after a reboot"
	Moves        Promise = "a door keeps its sessions, and tells a shard's commit its outcome"
	SameCopies   Promise = "a shard's three copies come to be equal"
	Settled      Promise = "no prepared transaction is left"
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Detail  string
	// Trades are those of the requests that it concerns.
	Trades []string `json:",omitempty"`
}

// checker learns from the change stream which writes were applied, and in what order.
// It doesn't take the stream's word: that must agree with the tables and with every answer.
type checker struct {
	*History
	found    []Violation
	requests map[int64]*Request
	// applied has the rows that each request wrote.
	applied map[int64][]Row
	// versions has each counter's rows, by version. A counter whose versions are not consecutive is left out.
	versions map[int64][]Row
	// shardOf says where each row was written.
	shardOf map[Row]int
	moved   map[int64]bool
}

// Check returns the violations in a history.
func Check(h *History) []Violation {
	c := &checker{
		History: h, found: slices.Clone(h.Incidents),
		requests: map[int64]*Request{}, applied: map[int64][]Row{}, versions: map[int64][]Row{}, shardOf: map[Row]int{}, moved: map[int64]bool{},
	}
	for _, r := range h.Requests {
		c.requests[r.ID] = r
	}
	c.checkAnswers()
	c.checkMoves()
	c.checkSequences()
	if h.Unread {
		return c.found
	}
	c.checkStreams()
	c.checkOutcomes()
	c.checkResults()
	c.checkSessions()
	c.checkLookups()
	return c.found
}

func (c *checker) broken(promise Promise, format string, args ...any) {
	v := Violation{Promise: promise, Detail: fmt.Sprintf(format, args...)}
	for _, arg := range args {
		if r, _ := arg.(*Request); r != nil {
			v.Trades = append(v.Trades, r.Trade)
		}
	}
	c.found = append(c.found, v)
}
