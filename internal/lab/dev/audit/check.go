package audit

import "fmt"

// Promise is something that the checker can find broken.
type Promise string

// The promises.
const (
	Durable      Promise = "acknowledged writes last"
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
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Detail  string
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
}

// Check returns the violations in a history.
func Check(h *History) []Violation {
	c := &checker{History: h, requests: map[int64]*Request{}, applied: map[int64][]Row{}, versions: map[int64][]Row{}}
	for _, r := range h.Requests {
		c.requests[r.ID] = r
	}
	c.checkStreams()
	c.checkOutcomes()
	c.checkSequences()
	c.checkResults()
	c.checkLookups()
	return c.found
}

func (c *checker) broken(promise Promise, format string, args ...any) {
	c.found = append(c.found, Violation{promise, fmt.Sprintf(format, args...)})
}
