package onsale

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// Rule names one of the checks.
type Rule string

// The checks, each named for what it finds.
const (
	LostOrder           Rule = "lost order"
	DoubledOrder        Rule = "doubled order"
	DoubleSold          Rule = "double-sold"
	AppliedAfterFailure Rule = "applied after failure"
	WrongFinalState     Rule = "wrong final state"
	UncommittedRead     Rule = "uncommitted read"
	NotLinearizable     Rule = "not linearizable"
	StaleReplica        Rule = "stale replica"
	OwnWriteMissed      Rule = "own write missed"
	UnexpectedError     Rule = "unexpected error"
	Unanswered          Rule = "unanswered"
)

// Violation counts the breaches of one rule, and describes the first few.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

const maxExamples = 3

// Check judges a history. An error means that the history is incomplete or damaged.
func Check(h *History) (*Report, error) {
	if err := h.validate(); err != nil {
		return nil, err
	}
	// No transaction spans two events, and linearizability is local, so each event is judged alone.
	checks := make([]eventCheck, len(h.Final))
	for i := range h.Requests {
		c := &checks[h.Requests[i].Event-h.Sale.HottestEvent]
		c.requests = append(c.requests, &h.Requests[i])
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range checks {
		group.Go(func() error {
			checks[i].run(&h.Final[i], h.Sale.Zoneproof)
			return nil
		})
	}
	report := h.Measure(func(*Request) bool { return true })
	for i := range h.Requests {
		report.plot(&h.Requests[i], h.Outages)
	}
	_ = group.Wait()

	for i := range checks {
		report.addFindings(checks[i].violations, checks[i].staleness)
	}
	report.Verdict = report.verdict()
	return report, nil
}

func (r *Report) addFindings(violations map[Rule]Violation, staleness time.Duration) {
	r.Staleness = max(r.Staleness, staleness)
	for rule, found := range violations {
		all := r.Violations[rule]
		all.Count += found.Count
		all.Examples = append(all.Examples, found.Examples[:min(len(found.Examples), maxExamples-len(all.Examples))]...)
		r.Violations[rule] = all
	}
}

// eventCheck judges the requests of one event.
type eventCheck struct {
	requests []*Request
	final    *EventState
	orders   map[int64]Order
	// registers holds the counter and each seat that anyone wrote, by seat.
	registers map[int64]*register
	// unnumbered holds the applied admissions whose buyers never learned their version.
	unnumbered []write

	violations map[Rule]Violation
	staleness  time.Duration
}

func (c *eventCheck) run(final *EventState, zoneproof bool) {
	c.final, c.violations, c.registers = final, map[Rule]Violation{}, map[int64]*register{}
	c.checkErrors(zoneproof)
	c.checkOrders()
	c.numberWrites()
	c.checkWrites()
	c.checkFinalVersions()
	c.checkReads()
}

func (c *eventCheck) flag(rule Rule, format string, args ...any) {
	v := c.violations[rule]
	if v.Count++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf("event %d: ", c.final.Event)+fmt.Sprintf(format, args...))
	}
	c.violations[rule] = v
}

func (c *eventCheck) checkErrors(zoneproof bool) {
	for _, r := range c.requests {
		for i := range r.Attempts {
			switch a := &r.Attempts[i]; {
			case a.Code == codeUnanswered:
				c.flag(Unanswered, "%s had no answer after %s, though the router passed its health checks", a.describe(r), answerLimit)
			case a.Code == codeInDoubt && a.Outcome != Unknown && r.Kind.isCheckout():
				c.flag(UnexpectedError, "%s got %s with no commit to doubt: %s", a.describe(r), a.Code, a.Message)
			case a.Code != "" && !transient(a.Code, zoneproof):
				c.flag(UnexpectedError, "%s got %s: %s", a.describe(r), a.Code, a.Message)
			}
		}
	}
}

// describe says enough to find an attempt in a history file.
func (a *Attempt) describe(r *Request) string {
	what := string(r.Kind)
	if r.Order != 0 {
		what += fmt.Sprintf(" (order %d)", r.Order)
	}
	return fmt.Sprintf("%s on router %d from %.6f to %.6f s", what, a.Router, a.Call.Seconds(), a.Return.Seconds())
}
