package share

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

// The fleet of journal/decisions/pools.md. Fewer applications stand for it well, since each still has
// its rate and its pool, and each router its share of them.
const (
	fleetShards, fleetEvents = 256, 4096
	apps, poolSize, links    = 4, 768, 4
	// The mean round trips from an application to its router, and from there to a node.
	nearTrip, farTrip = 10 * ms, 25 * ms
	nodeDeadline      = 9 * time.Second
)

type fleet struct {
	timeline
	routers []*Referee
	apps    []*application
	routeOf map[*Connection]*Referee
	demand  *rand.Zipf
	shards  [fleetShards]fleetShard
	// others and own are the buyers on shards that are well, and on the rest.
	others, own buyers
	// queued is how long the others waited for connections.
	queued   []time.Duration
	counting bool
}

type fleetShard struct {
	// It serves one request at a time, and its partner then delays the answer.
	cost, busy, partner time.Duration
	// host stretches its round trips.
	host  float64
	epoch wal.Epoch
	// leaderless is until when it has no primary.
	leaderless time.Duration
	ailing     bool
}

// newFleet has shards that can serve 4,000 requests a second for each 40 applications.
func newFleet() *fleet {
	f := &fleet{timeline: newTimeline(), routeOf: map[*Connection]*Referee{}}
	f.demand = rand.NewZipf(f.random, 1.1, 400, fleetEvents-1)
	for range apps * 3 / 2 {
		f.routers = append(f.routers, New(fleetShards))
	}
	for i := range apps {
		a := newApplication(poolSize)
		for _, c := range a.idle {
			f.routeOf[c] = f.routers[(i*links+f.random.IntN(links))%len(f.routers)]
			f.routeOf[c].Join(f.now(), c, PoolID{Application: fmt.Sprint(i)})
		}
		f.apps = append(f.apps, a)
	}
	for i := range f.shards {
		f.shards[i] = fleetShard{cost: 10 * ms / apps, host: math.Exp(0.25 * f.random.NormFloat64()), epoch: 1}
	}
	return f
}

func (f *fleet) about(mean time.Duration, stretch float64) time.Duration {
	return time.Duration(float64(mean) * stretch * (0.5 + f.random.ExpFloat64()/2))
}

// sell offers each application some requests a second for its primaries, of which a third are checkouts.
func (f *fleet) sell(span time.Duration, rate float64) {
	f.run(span, func() {
		for _, a := range f.apps {
			for due := f.random.ExpFloat64(); due < rate/1000; due += f.random.ExpFloat64() {
				f.pursue(a, 1+f.demand.Uint64(), f.random.Uint64N(6))
			}
		}
	})
}

// pursue retries as the ordinary buyer of a sale does. There are two statements of each kind.
func (f *fleet) pursue(a *application, event, statement uint64) {
	request := Request{Shard: int(event % fleetShards), Kind: Read, Key: event, Statement: statement % 2}
	if statement < 2 {
		request.Kind = Write
	}
	s, due, pause, counted := &f.shards[request.Shard], f.elapsed, 2*ms, f.counting
	b := &f.others
	if s.ailing {
		b = &f.own
	}
	var try func()
	try = func() {
		asked := f.elapsed
		a.acquire(func(c *Connection) {
			if counted && !s.ailing {
				f.queued = append(f.queued, f.elapsed-asked)
			}
			f.attempt(c, request, func(served bool) {
				switch a.release(c); {
				case !served:
					b.refused++
					f.after(pause/2+time.Duration(f.random.Int64N(int64(pause))), try)
					pause = min(2*pause, time.Second)
				case counted:
					b.waits = append(b.waits, f.elapsed-due)
				}
			})
		})
	}
	try()
}

// attempt gives a checkout four exchanges with its shard. The router itself answers BEGIN, and ROLLBACK after a refusal.
func (f *fleet) attempt(c *Connection, request Request, done func(served bool)) {
	s, exchanges, framing := &f.shards[request.Shard], 1, nearTrip/2
	if request.Kind == Write {
		exchanges, framing = 4, 3*nearTrip/2
	}
	v := new(Visit)
	refuse := func() { f.after(f.about(framing, 1), func() { done(false) }) }
	var exchange func(left int)
	exchange = func(left int) {
		wait, overloaded := f.about(farTrip, s.host)+max(s.leaderless-f.elapsed, 0), false
		if left == exchanges {
			s.busy = max(s.busy, f.elapsed, s.leaderless)
			if overloaded = s.busy-f.elapsed > nodeDeadline; !overloaded {
				s.busy += s.cost
			}
			wait += min(s.busy-max(f.elapsed, s.leaderless), nodeDeadline)
		}
		if left == 1 {
			wait += s.partner
		}
		v.Wait(f.now())
		f.after(wait, func() {
			v.Waited(wait)
			switch v.Overloaded = overloaded; {
			case overloaded:
				v.Leave(f.now())
				refuse()
			case left == 1:
				v.Leave(f.now())
				f.after(f.about(nearTrip/2, 1), func() { done(true) })
			default:
				f.after(f.about(nearTrip, 1), func() { exchange(left - 1) })
			}
		})
	}
	f.after(f.about(framing, 1), func() {
		if s.leaderless <= f.elapsed {
			request.Epoch = s.epoch
		}
		if f.routeOf[c].Enter(f.now(), v, c, request) != nil {
			refuse()
			return
		}
		exchange(exchanges)
	})
}

// ail changes some shards.
func (f *fleet) ail(count int, change func(*fleetShard)) {
	for _, i := range f.random.Perm(fleetShards)[:count] {
		f.shards[i].ailing = true
		change(&f.shards[i])
	}
}

func (f *fleet) loseZone() {
	for i := 0; i < fleetShards; i += 3 {
		f.shards[i].epoch++
		f.shards[i].leaderless = f.elapsed + 200*ms + f.about(150*ms, 1)
	}
}

// endure counts the requests that come during a trouble, and goes on selling until they have been served.
func (f *fleet) endure(rate float64, span time.Duration, trouble func(*fleet)) {
	f.sell(3*time.Second, rate)
	well := f.shards
	f.counting = true
	trouble(f)
	f.sell(span, rate)
	f.counting = false
	for i := range f.shards {
		s := &f.shards[i]
		s.busy = f.elapsed + time.Duration(float64(max(s.busy-f.elapsed, 0))*well[i].cost.Seconds()/s.cost.Seconds())
		s.cost, s.partner, s.host = well[i].cost, 0, well[i].host
	}
	f.sell(2*time.Second, rate)
	f.run(time.Minute, func() {})
}

func percentile(waits []time.Duration, percent int) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)*percent/100]
}

func starve(shards, by int) func(*fleet) {
	return func(f *fleet) { f.ail(shards, func(s *fleetShard) { s.cost *= time.Duration(by) }) }
}

func slowHosts(by float64) func(*fleet) {
	return func(f *fleet) { f.ail(50, func(s *fleetShard) { s.host *= by }) }
}

var troubles = []struct {
	name   string
	strike func(*fleet)
}{
	{"none", func(*fleet) {}},
	{"one starved", starve(1, 30)},
	{"five starved", starve(5, 30)},
	{"twenty short", starve(20, 10)},
	{"ten partners", func(f *fleet) { f.ail(10, func(s *fleetShard) { s.partner = 2 * time.Second }) }},
	{"fifty hosts", slowHosts(5)},
	{"fifty worse", slowHosts(8)},
	{"mixed", func(f *fleet) { slowHosts(5)(f); starve(5, 30)(f) }},
	{"all slow", func(f *fleet) {
		for i := range f.shards {
			f.shards[i].host *= 4
		}
	}},
	{"zone", (*fleet).loseZone},
	{"zone and five starved", func(f *fleet) { f.loseZone(); starve(5, 30)(f) }},
}

func TestAFewStarvedShardsOfAFleetLeaveThePoolsToTheOthers(t *testing.T) {
	f := newFleet()
	f.endure(450_000/2/40, 8*time.Second, starve(5, 30))
	require.Less(t, percentile(f.queued, 99), 250*ms)
	require.Zero(t, f.others.refused)
	for _, r := range f.routers {
		require.Empty(t, r.visits)
		require.Zero(t, r.stuck)
	}
}

// Most of the pools' connections are in use, and the rest have never been.
func TestSlowShardsOfAFleetAreNotRefusedWhileThePoolsHaveRoom(t *testing.T) {
	f := newFleet()
	f.endure(300_000/2/40, 8*time.Second, slowHosts(5))
	require.Greater(t, percentile(f.own.waits, 99), 3*percentile(f.others.waits, 99))
	require.Zero(t, f.own.refused+f.others.refused)
}

// Refusing them would halve the others' wait, and make their own four times as long.
func TestAFifthOfAFleetThatIsSlowIsHardlyRefused(t *testing.T) {
	f := newFleet()
	f.endure(450_000/2/40, 8*time.Second, slowHosts(8))
	require.Greater(t, percentile(f.queued, 99), 250*ms)
	require.Less(t, 10*f.own.refused, len(f.own.waits))
}

// BenchmarkFleet gives the journal's table, with -benchtime 1x. Half of a sale's requests go to primaries.
func BenchmarkFleet(b *testing.B) {
	for _, rate := range []float64{300_000, 450_000, 600_000} {
		for _, trouble := range troubles {
			b.Run(fmt.Sprint(rate, "/", trouble.name), func(b *testing.B) {
				f := newFleet()
				f.endure(rate/2/40, 15*time.Second, trouble.strike)
				b.ReportMetric(float64(percentile(f.queued, 99)/ms), "a-queued-p99-ms")
				b.ReportMetric(float64(percentile(f.others.waits, 99)/ms), "b-others-p99-ms")
				b.ReportMetric(float64(f.others.refused), "c-others-refused")
				b.ReportMetric(float64(percentile(f.own.waits, 100)/ms), "d-own-longest-ms")
				b.ReportMetric(float64(f.own.refused)/float64(max(len(f.own.waits), 1)), "e-own-refusals")
			})
		}
	}
}
