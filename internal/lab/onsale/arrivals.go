package onsale

import (
	"math"
	"math/rand/v2"
	"time"
)

// Workload is what the buyers ask for.
type Workload string

// The workloads. All but the first two isolate one cost.
const (
	// Mixed is skewed, with five reads to a checkout.
	Mixed Workload = "mixed"
	// Browsing is Mixed with twenty reads to a checkout.
	Browsing Workload = "browsing"
	// HotRow buys admissions to one event.
	HotRow Workload = "hot-row"
	// PointReads reads single seats from primaries, all equally often.
	PointReads Workload = "point-reads"
	// Commits inserts single rows, for all events equally often.
	Commits Workload = "commits"
)

// Workloads lists every workload.
func Workloads() []Workload { return []Workload{Mixed, Browsing, HotRow, PointReads, Commits} }

// readsPerCheckout is zero for a workload that isolates one cost. One of the reads is that of the
// order, which follows its checkout. So this is also the number of arrivals for each checkout.
func (w Workload) readsPerCheckout() int {
	switch w {
	case Mixed:
		return 5
	case Browsing:
		return 20
	}
	return 0
}

// IsSale reports whether the workload has both reads and checkouts.
func (w Workload) IsSale() bool { return w.readsPerCheckout() > 0 }

const (
	// skew is the Zipf exponent. Of 200 events, the hottest three draw 21%, 10% and 6% of requests.
	skew = 1.1
	// One buyer of a seat in rivalOdds first tries one of the last rivalReach that others were offered.
	rivalOdds  = 10
	rivalReach = 8
)

// arrival is a request before it starts.
type arrival struct {
	Request
	rank int    // of the event, by demand
	turn uint32 // chooses the router
	// behind is how many offers back a rival's first choice of seat lies, or 0 for a fresh seat.
	behind int64
	seat   int64 // that ReadSeat reads
	// looksUp says that a checkout is followed by FindOrders, not ReadOrder.
	looksUp bool
}

// schedule draws Poisson arrivals from a seed. Nothing that the database does can change it.
type schedule struct {
	workload Workload
	events   int
	random   *rand.Rand
	demand   *rand.Zipf
	meanGap  float64 // in nanoseconds
	ramp     float64
	lookups  float64
	due      float64
	orders   int
	share    share
}

func newSchedule(sale Sale, share share) *schedule {
	random := rand.New(rand.NewPCG(sale.Seed, uint64(share.index)))
	s := &schedule{
		workload: sale.Workload, events: sale.Events, random: random, share: share, ramp: float64(sale.Ramp), lookups: sale.Lookups,
		demand:  rand.NewZipf(random, skew, float64(max(sale.Headliners, 1)), uint64(sale.Events-1)),
		meanGap: float64(time.Second) / float64(max(share.part(sale.Rate), 1)),
	}
	if reads := float64(s.workload.readsPerCheckout()); reads > 0 {
		s.meanGap = s.meanGap * (reads + 1) / reads
	}
	return s
}

func (s *schedule) next() *arrival {
	s.due += s.random.ExpFloat64() * s.meanGap
	a := &arrival{turn: s.random.Uint32()}
	a.Due = s.ramped(s.due)
	switch s.workload {
	case Mixed, Browsing:
		s.mix(a)
	case HotRow:
		a.Kind = BuyAdmission
	case PointReads:
		a.Kind, a.rank, a.seat = ReadSeat, s.random.IntN(s.events), 1+s.random.Int64N(seatsPerEvent)
	case Commits:
		a.Kind, a.rank = JoinWaitlist, s.random.IntN(s.events)
	}
	if a.Kind.isCheckout() {
		a.Order = 1 + int64(s.share.nth(s.orders))
		s.orders++
	}
	return a
}

// ramped delays an arrival of a sale that opens at its full rate. The ramp has the arrivals of half its length.
func (s *schedule) ramped(due float64) time.Duration {
	if due < s.ramp/2 {
		return time.Duration(math.Sqrt(2 * due * s.ramp))
	}
	return time.Duration(due + s.ramp/2)
}

func (s *schedule) mix(a *arrival) {
	a.rank = int(s.demand.Uint64())
	if s.random.IntN(s.workload.readsPerCheckout()) > 0 {
		a.Kind, a.Replica = s.either(ReadSeats, ReadCounter), s.random.IntN(2) == 0
		return
	}
	a.Kind = s.either(BuySeat, BuyAdmission)
	a.looksUp = s.lookups > 0 && s.random.Float64() < s.lookups
	if a.Kind == BuySeat && s.random.IntN(rivalOdds) == 0 {
		a.behind = 1 + s.random.Int64N(rivalReach)
	}
}

func (s *schedule) either(a, b Kind) Kind { return [...]Kind{a, b}[s.random.IntN(2)] }
