package peers

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"net/http"
	"sort"
	"time"

	"zoneproof/internal/chans"
)

// probePause, with the round trip, is how closely another machine's times are known.
const probePause = 5 * time.Millisecond

// Probe is one reading of the first machine's clock. It was made at some moment between Sent and
// Received, which are on the clock of the machine that asked.
type Probe struct{ Sent, Reading, Received time.Duration }

// Clock is one machine's probes, each made after the last had ended. It assumes nothing of the two
// clocks' offset or rates, only that neither runs backwards. The first machine's is empty.
type Clock []Probe

// Earliest is a time on the first machine's clock that had certainly come by the local time t.
func (c Clock) Earliest(t time.Duration) time.Duration {
	switch i := sort.Search(len(c), func(i int) bool { return c[i].Received >= t }); {
	case len(c) == 0:
		return t
	case i == 0:
		return math.MinInt64
	default:
		return c[i-1].Reading
	}
}

// Latest is a time on the first machine's clock that had certainly not passed by the local time t.
func (c Clock) Latest(t time.Duration) time.Duration {
	switch i := sort.Search(len(c), func(i int) bool { return c[i].Sent > t }); {
	case len(c) == 0:
		return t
	case i == len(c):
		return math.MaxInt64
	default:
		return c[i].Reading
	}
}

// Gaps gives the mean and the longest time between readings, within which a moment can't be placed.
func (c Clock) Gaps() (mean, longest time.Duration) {
	for i := 1; i < len(c); i++ {
		longest = max(longest, c[i].Reading-c[i-1].Reading)
		mean = (c[i].Reading - c[0].Reading) / time.Duration(i)
	}
	return mean, longest
}

// ServeClock lets others read the time since start.
func (g *Group) ServeClock(start time.Time) {
	g.Serve("clock", func(w http.ResponseWriter, _ *http.Request) error {
		return binary.Write(w, binary.BigEndian, time.Since(start))
	})
}

// Probe reads the first machine's clock once. Local times count from start.
func (g *Group) Probe(ctx context.Context, start time.Time) (Probe, error) {
	p := Probe{Sent: time.Since(start)}
	err := g.Fetch(ctx, 0, "clock", func(r io.Reader) error { return binary.Read(r, binary.BigEndian, &p.Reading) })
	p.Received = time.Since(start)
	return p, err
}

// WatchClock probes until the function that it returns is called, and once more then. Only that
// last probe must succeed: the loss of another leaves a longer gap.
func (g *Group) WatchClock(ctx context.Context, start time.Time) (stop func() (Clock, error)) {
	var (
		clock Clock
		err   error
	)
	watching, end := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for last := g.self == 0; !last; {
			last = !chans.Sleep(watching, probePause)
			var p Probe
			if p, err = g.Probe(ctx, start); err == nil {
				clock = append(clock, p)
			}
		}
	}()
	return func() (Clock, error) {
		end()
		<-done
		return clock, err
	}
}
