package onsale

import (
	"math"
	"time"
)

// TickLength is the time that one point of a curve covers.
const TickLength = 250 * time.Millisecond

// Tick is one point of a curve. Its waits are of the requests that were due in it.
type Tick struct {
	// Served and Checkouts count the requests that were served during the tick.
	Served    int    `json:"served"`
	Checkouts int    `json:"checkouts"`
	Errors    int    `json:"errors"`
	Waits     Waits  `json:"waits"`
	Stall     Stalls `json:"stall"`
}

// Add folds another tick into this one.
func (t *Tick) Add(other *Tick) {
	t.Served += other.Served
	t.Checkouts += other.Checkouts
	t.Errors += other.Errors
	t.Waits.merge(other.Waits)
	t.Stall.merge(other.Stall)
}

// Waits is a histogram. Entry i counts the waits of up to 100 µs × 2^(i/16).
type Waits []int

const (
	shortestWait     = 100 * time.Microsecond
	stepsPerDoubling = 16
)

func (w *Waits) add(wait time.Duration) {
	step := math.Ceil(stepsPerDoubling * math.Log2(float64(max(wait, shortestWait))/float64(shortestWait)))
	*grown(w, int(step))++
}

func (w *Waits) merge(other Waits) {
	for step, count := range other {
		*grown(w, step) += count
	}
}

// Count is the number of waits.
func (w Waits) Count() (total int) {
	for _, count := range w {
		total += count
	}
	return total
}

// Within is the time that this many thousandths of the waits took at most. It errs upwards, by up to 4.5%.
func (w Waits) Within(perMille int) time.Duration {
	left := (w.Count()*perMille + 999) / 1000
	for step, count := range w {
		if left -= count; left <= 0 {
			return time.Duration(float64(shortestWait) * math.Exp2(float64(step)/stepsPerDoubling))
		}
	}
	return 0
}

// grown returns an element of a list, which it lengthens if need be.
func grown[List ~[]T, T any](list *List, index int) *T {
	if short := index + 1 - len(*list); short > 0 {
		*list = append(*list, make(List, short)...)
	}
	return &(*list)[index]
}

// plot adds a request to the curve.
func (r *Report) plot(request *Request, outages []Outage) {
	if request.last().Outcome.served() {
		end := grown(&r.Curve, int(request.End()/TickLength))
		end.Served++
		if request.Kind.isCheckout() {
			end.Checkouts++
		}
	}
	due := grown(&r.Curve, int(request.Due/TickLength))
	due.Waits.add(request.wait())
	for i := range request.Attempts {
		if request.Attempts[i].Code != "" {
			due.Errors++
		}
	}
	if request.Kind.isCheckout() {
		due.Stall.add(request, touchedOutage(request, outages))
	}
}
