package onsale

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/onsale/peers"
	"zoneproof/internal/observe/machine"
	"zoneproof/internal/postgres/pgtest"
)

// skews turn the first machine's times into another's.
var skews = map[string]func(time.Duration) time.Duration{
	"ahead":  func(t time.Duration) time.Duration { return t + time.Minute },
	"behind": func(t time.Duration) time.Duration { return max(0, t-12*ms) + t/1000 },
	"fast":   func(t time.Duration) time.Duration { return 3 * t },
	"slow":   func(t time.Duration) time.Duration { return t / 3 },
	"leaping": func(t time.Duration) time.Duration {
		return t + 40*t.Truncate(25*ms)
	},
}

// checkSpread judges a story as if a machine with a skewed clock had made the requests that away picks.
func checkSpread(s story, skew func(time.Duration) time.Duration, probeEvery time.Duration, away func(i int) bool) []Rule {
	here, there := &record{}, &record{Clock: peers.Clock{{Sent: -2, Reading: -time.Second, Received: -1}}}
	for t := probeEvery / 4; t < 10*time.Second; t += probeEvery {
		there.Clock = append(there.Clock, peers.Probe{Sent: skew(t - probeEvery/4), Reading: t, Received: skew(t + probeEvery/4)})
	}
	t, c := newTally(1), &eventCheck{}
	for i := range s.Requests {
		r, from := &s.Requests[i], here
		if away(i) {
			r.Due, from = skew(r.Due), there
			for j := range r.Attempts {
				a := &r.Attempts[j]
				a.Call, a.Return = skew(a.Call), skew(a.Return)
			}
		}
		t.take(c, from, r)
	}
	t.check(c, s.final, s.Sale)
	return slices.Collect(maps.Keys(t.Report.Violations))
}

func TestSkewedClocksNeitherHideNorInventViolations(t *testing.T) {
	doctors := map[Rule]func(story){
		"":              func(story) {},
		NotLinearizable: func(s story) { s.counter.last().Seen[0] = 1 },
		UncommittedRead: func(s story) { s.counter.last().Seen[0] = 3 },
		StaleReplica:    func(s story) { s.replica.last().Call += 3 * ms },
		OwnWriteMissed:  func(s story) { s.readBack.last().Seen = nil },
	}
	for name, skew := range skews {
		for rule, doctor := range doctors {
			// Each bit of split puts one of the story's first requests on the other machine.
			for split := range 16 {
				s := newStory()
				doctor(s)
				found := checkSpread(s, skew, ms/2, func(i int) bool { return split>>(i%4)&1 == 1 })
				assert.ElementsMatch(t, slices.DeleteFunc([]Rule{rule}, func(r Rule) bool { return r == "" }), found, "%s, split %b", name, split)
			}
		}
	}
}

func TestAttemptsThatProbesCannotOrderCountAsConcurrent(t *testing.T) {
	s := newStory()
	s.counter.last().Seen[0] = 1 // 2 ms after version 2 was acknowledged
	assert.Empty(t, checkSpread(s, skews["ahead"], 100*ms, func(i int) bool { return &s.Requests[i] == s.counter }))
}

func freeAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer func() { require.NoError(t, listener.Close()) }()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

// spreadSale sells from three machines for as long as script runs.
func spreadSale(t *testing.T, url string, adjust func(machine int, cfg *Config), script func(Sale)) ([]*Report, []error) {
	const count = 3
	var (
		reports, errs = make([]*Report, count), make([]error, count)
		machines      = freeAddresses(t, count)
		running       sync.WaitGroup
	)
	watched := httptest.NewServer(http.HandlerFunc(machine.Serve))
	defer watched.Close()
	watch := []string{watched.Listener.Addr().String()}
	stop, started, done := make(chan struct{}), make(chan Sale, count), make(chan struct{})
	for i := range count {
		cfg := Config{
			URLs: []string{url}, Rate: 900, Duration: time.Hour, Events: 10, Connections: 6, RouterTimeout: 2 * time.Second,
			Stop: stop, Started: func(s Sale) { started <- s },
		}
		adjust(i, &cfg)
		running.Go(func() {
			reports[i], errs[i] = RunSpread(t.Context(), cfg, Spread{Machines: machines, Self: i, Watch: watch})
		})
	}
	go func() { running.Wait(); close(done) }()
	select {
	case sale := <-started:
		script(sale)
		close(stop)
	case <-done:
	}
	<-done
	return reports, errs
}

func TestThreeMachinesReachOneVerdict(t *testing.T) {
	db := newPrimary(t)
	reports, errs := spreadSale(t, db.URL, func(int, *Config) {}, func(Sale) { db.awaitOrders(200) })
	require.Equal(t, make([]error, 3), errs)
	report := reports[0]
	require.NoError(t, report.Err())
	assert.Equal(t, db.count("onsale_orders"), report.Checkouts.Served)
	assert.Equal(t, 3, db.count("(SELECT DISTINCT id % 3 FROM onsale_orders) machines"))
	assert.Equal(t, 10, db.count("onsale_events"))
	assert.Positive(t, report.Spread.ClockGap)
	var whole Tick
	for i := range report.Curve {
		whole.Add(&report.Curve[i])
	}
	assert.Equal(t, report.All.Served, whole.Served)
	assert.Equal(t, report.All, reports[2].All)
	assert.Equal(t, report.All.Served+report.All.GaveUp, report.Spread.ByShard[0].Count())
	assert.Len(t, report.Spread.ByMachine, 3)
	slowest := slices.MaxFunc(report.Spread.Slowest, func(a, b SlowCheckout) int { return cmp.Compare(a.Wait, b.Wait) })
	assert.Equal(t, report.Checkouts.Max, slowest.wait())
	assert.Len(t, report.Spread.Watched, 1)
}

func TestAWatchedMachinesLoadIsTheDifferenceOfItsCounters(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := asked.Add(1)
		if n == 5 {
			end()
		}
		f := float64(n)
		_ = json.NewEncoder(w).Encode(machine.Counters{At: time.Unix(2*n, 0), Busy: 4 * f, Stolen: f, Idle: 3 * f, Packets: 100 * f, Resent: 6 * f})
	}))
	defer server.Close()
	watched := (&part{seller: &seller{}}).watchOne(ctx, server.Listener.Addr().String())
	assert.Equal(t, machine.Load{Busy: 0.5, Stolen: 0.125, Packets: 50, Resent: 3}, watched.Load)
	var printed strings.Builder
	printWatched(&printed, []Watched{watched, {Address: "db1:9399"}})
	assert.Contains(t, printed.String(), "busy CPU, %: median 50")
	assert.Contains(t, printed.String(), "db1:9399 told nothing")
}

func TestEveryLoadMachineHasSeatsOfItsOwn(t *testing.T) {
	for _, count := range []int{1, 3, 65, maxMachines} {
		sellers := map[int64]int{}
		for index := range count {
			for offer := range int64(2 * seatsPerEvent) {
				seat, _ := share{index, count}.seatOf(offer)
				other, sold := sellers[seat]
				require.True(t, seat >= 1 && seat <= seatsPerEvent && (!sold || other == index), "seat %d of machine %d of %d", seat, index, count)
				sellers[seat] = index
			}
		}
	}
}

func TestEveryMachineLearnsOfALostOrder(t *testing.T) {
	db := newPrimary(t)
	reports, errs := spreadSale(t, db.URL, func(int, *Config) {}, func(sale Sale) {
		db.await(1, fmt.Sprint("onsale_orders WHERE event_id = ", sale.HottestEvent+1))
		pgtest.Query(t, db.session, fmt.Sprint("DELETE FROM onsale_orders WHERE event_id = ", sale.HottestEvent+1))
	})
	require.Equal(t, make([]error, 3), errs)
	for _, report := range reports {
		assert.Equal(t, Fail, report.Verdict)
		assert.Contains(t, report.Violations, LostOrder)
	}
}

func TestMachinesWithDifferentFlagsDoNotSell(t *testing.T) {
	_, errs := spreadSale(t, newPrimary(t).URL, func(i int, cfg *Config) { cfg.Events += i }, func(Sale) { t.Error("the sale started") })
	for _, err := range errs {
		assert.ErrorContains(t, err, "the same flags")
	}
}

func TestHistogramErrsUpwardsAndLittle(t *testing.T) {
	var w Waits
	for i := range 1000 {
		w.add(time.Duration(i+1) * ms)
	}
	for _, perMille := range []int{1, 500, 990, 1000} {
		assert.InDelta(t, 1.0225, float64(w.Within(perMille))/float64(time.Duration(perMille)*ms), 0.0225)
	}
}
