package onsale

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// ReportVersion is that of a report's JSON.
const ReportVersion = 1

// Verdict is a report in one word.
type Verdict string

// The verdicts.
const (
	Pass Verdict = "pass"
	Fail Verdict = "fail"
	// Inconclusive means that no checkout succeeded, so the checks had nothing to find.
	Inconclusive Verdict = "inconclusive"
)

// Report is what a sale measured, and what the checker found.
type Report struct {
	Version int     `json:"version"`
	Sale    Sale    `json:"sale"`
	Verdict Verdict `json:"verdict"`
	// Throughput is the requests served a second, from the start until the last of them was.
	Throughput float64 `json:"throughput"`

	All          Latency `json:"all"`
	Checkouts    Latency `json:"checkouts"`
	PrimaryReads Latency `json:"primary_reads"`
	ReplicaReads Latency `json:"replica_reads"`
	ReadBacks    Latency `json:"read_backs"`

	// Errors counts failed attempts, by SQLSTATE or by the word for a failure that had none.
	Errors map[string]int `json:"errors"`
	// InDoubt counts the commits whose outcome the buyer was not told.
	InDoubt int      `json:"in_doubt"`
	Stall   Stalls   `json:"stall"`
	Outages []Outage `json:"outages"`
	// Staleness is the most that a replica read is proven to have lagged.
	Staleness  time.Duration      `json:"staleness_ns"`
	Violations map[Rule]Violation `json:"violations"`
	// Timeline has an entry for each second, which covers the requests that were due in it.
	Timeline []Second `json:"timeline"`
	// Curve has an entry for each TickLength. Measure leaves it out.
	Curve  []Tick        `json:"curve,omitempty"`
	Spread *SpreadReport `json:"spread,omitempty"`
}

// Latency summarizes waits, from the intended start to the final outcome. Those of buyers who gave
// up are included.
type Latency struct {
	Served int           `json:"served"`
	GaveUp int           `json:"gave_up"`
	P50    time.Duration `json:"p50_ns"`
	P99    time.Duration `json:"p99_ns"`
	P999   time.Duration `json:"p999_ns"`
	Max    time.Duration `json:"max_ns"`
	// LongestAttempt is the most that one try took, from when it had a connection.
	LongestAttempt time.Duration `json:"longest_attempt_ns"`
}

// Stalls has the longest wait of a checkout, apart for those that a lost router failed.
type Stalls struct {
	Surviving Stall `json:"surviving_routers"`
	Lost      Stall `json:"lost_routers"`
}

// Stall is the longest wait among some checkouts.
type Stall struct {
	Checkouts int           `json:"checkouts"`
	Wait      time.Duration `json:"wait_ns"`
	Due       time.Duration `json:"due_ns"`
	Event     int64         `json:"event"`
	// Attempts is how many the longest took, and InDatabase how much of its wait they were. The rest went
	// on waiting for a connection, and on pauses between them.
	Attempts   int           `json:"attempts"`
	InDatabase time.Duration `json:"in_database_ns"`
}

// Second is one second of a sale.
type Second struct {
	Served int    `json:"served"`
	Errors int    `json:"errors"`
	Stall  Stalls `json:"stall"`
}

// Err is nil if the verdict is Pass.
func (r *Report) Err() error {
	switch r.Verdict {
	case Pass:
		return nil
	case Inconclusive:
		return errors.New("no checkout succeeded, so the sale proves nothing")
	}
	var found []string
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		found = append(found, fmt.Sprintf("%s (%d)", rule, r.Violations[rule].Count))
	}
	return fmt.Errorf("the checker found violations: %s", strings.Join(found, ", "))
}

func (r *Report) verdict() Verdict {
	switch {
	case len(r.Violations) > 0:
		return Fail
	case r.All.Served == 0, r.Checkouts.Served == 0 && r.Sale.Workload != PointReads:
		return Inconclusive
	default:
		return Pass
	}
}

// Measure summarizes some of the requests, and checks nothing. Throughput is over the whole sale.
func (h *History) Measure(counts func(*Request) bool) *Report {
	report := newReport(h.Sale)
	report.Outages = h.Outages
	waits := map[*Latency][]time.Duration{}
	end := h.Sale.Duration
	for i := range h.Requests {
		r := &h.Requests[i]
		if !counts(r) {
			continue
		}
		report.count(r, h.Outages)
		class := report.classes()[classOf(r)]
		waits[class] = append(waits[class], r.wait())
		waits[&report.All] = append(waits[&report.All], r.wait())
		if r.last().Outcome.served() {
			end = max(end, r.End())
		}
	}
	report.Throughput = float64(report.All.Served) / end.Seconds()
	for class, all := range waits {
		slices.Sort(all)
		rank := func(perMille int) time.Duration { return all[(len(all)*perMille+999)/1000-1] }
		class.P50, class.P99, class.P999, class.Max = rank(500), rank(990), rank(999), rank(1000)
	}
	return report
}

func (r *Request) wait() time.Duration { return r.End() - r.Due }

func newReport(sale Sale) *Report {
	return &Report{Version: ReportVersion, Sale: sale, Errors: map[string]int{}, Violations: map[Rule]Violation{}}
}

// count adds a request to all but the percentiles and the curve.
func (r *Report) count(request *Request, outages []Outage) {
	class, second := r.classes()[classOf(request)], grown(&r.Timeline, int(request.Due/time.Second))
	if request.last().Outcome.served() {
		class.Served++
		second.Served++
		r.All.Served++
	} else {
		class.GaveUp++
		r.All.GaveUp++
	}
	for i := range request.Attempts {
		if a := &request.Attempts[i]; a.Router != noRouter {
			class.LongestAttempt = max(class.LongestAttempt, a.Return-a.Call)
		}
	}
	r.All.LongestAttempt = max(r.All.LongestAttempt, class.LongestAttempt)
	second.Errors += r.countErrors(request)
	if request.Kind.isCheckout() {
		lost := touchedOutage(request, outages)
		r.Stall.add(request, lost)
		second.Stall.add(request, lost)
	}
}

// The classes of request, each with a latency of its own.
const (
	checkouts = iota
	primaryReads
	replicaReads
	readBacks
	classCount
)

func (r *Report) classes() [classCount]*Latency {
	return [...]*Latency{checkouts: &r.Checkouts, primaryReads: &r.PrimaryReads, replicaReads: &r.ReplicaReads, readBacks: &r.ReadBacks}
}

func classOf(request *Request) int {
	switch {
	case request.Kind.isCheckout():
		return checkouts
	case request.Kind.readsBack():
		return readBacks
	case request.Replica:
		return replicaReads
	default:
		return primaryReads
	}
}

func (r *Report) countErrors(request *Request) (count int) {
	for i := range request.Attempts {
		a := &request.Attempts[i]
		if a.Code != "" {
			r.Errors[a.Code]++
			count++
		}
		if a.Outcome == Unknown {
			r.InDoubt++
		}
	}
	return count
}

func (s *Stalls) add(r *Request, lost bool) {
	stall := &s.Surviving
	if lost {
		stall = &s.Lost
	}
	one := Stall{Checkouts: 1, Wait: r.wait(), Due: r.Due, Event: r.Event, Attempts: len(r.Attempts)}
	for i := range r.Attempts {
		one.InDatabase += r.Attempts[i].Return - r.Attempts[i].Call
	}
	stall.merge(one)
}

// Longest is the stall of all checkouts together.
func (s Stalls) Longest() Stall {
	s.Surviving.merge(s.Lost)
	return s.Surviving
}

// touchedOutage reports whether an attempt failed on a router that was down. The margin is for a
// router that is cut off: it fails what it holds just before it stops answering health checks.
func touchedOutage(r *Request, outages []Outage) bool {
	const margin = healthInterval
	for i := range r.Attempts {
		a := &r.Attempts[i]
		if a.Router == noRouter && a.Code == codeUnreachable {
			return true
		}
		if a.Code != "" && slices.ContainsFunc(outages, func(o Outage) bool {
			return a.Router == o.Router && a.Return >= o.From-margin && a.Call <= o.Until
		}) {
			return true
		}
	}
	return false
}
