package onsale

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/observe/machine"
)

const watchInterval = time.Second

// Watched is the load of one machine during a sale.
type Watched struct {
	Address string `json:"address"`
	// Load is from its first answer to its last.
	machine.Load
	// Samples has one for each answer, so a machine that was cut off has a gap.
	Samples []LoadSample `json:"samples"`
}

// LoadSample is the load since the sample before.
type LoadSample struct {
	Until time.Duration `json:"until_ns"`
	machine.Load
}

// watch follows this machine's share of Spread.Watch, until the function that it returns is called.
func (p *part) watch(ctx context.Context) (stop func() []Watched) {
	ctx, end := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	all := make([]Watched, p.share.part(len(p.Watch)))
	for i := range all {
		watchers.Go(func() { all[i] = p.watchOne(ctx, p.Watch[p.share.nth(i)]) })
	}
	return func() []Watched {
		end()
		watchers.Wait()
		return all
	}
}

func (p *part) watchOne(ctx context.Context, address string) Watched {
	w := Watched{Address: address}
	var first, last machine.Counters
	for awake := true; awake; awake = chans.Sleep(ctx, watchInterval) {
		now, err := readCounters(ctx, address)
		switch {
		case err != nil:
			continue
		case first.At.IsZero():
			first = now
		default:
			w.Load, w.Samples = now.Since(first), append(w.Samples, LoadSample{p.now(), now.Since(last)})
		}
		last = now
	}
	return w
}

func readCounters(ctx context.Context, address string) (counters machine.Counters, err error) {
	ctx, cancel := context.WithTimeout(ctx, watchInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/machine", nil)
	if err != nil {
		return counters, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return counters, err
	}
	err = json.NewDecoder(response.Body).Decode(&counters)
	return counters, errors.Join(err, response.Body.Close())
}

func printWatched(w io.Writer, all []Watched) {
	var heard []Watched
	for _, m := range all {
		if len(m.Samples) == 0 {
			fmt.Fprintf(w, "Machine %s told nothing; is that a process's port for metrics?\n", m.Address)
		} else {
			heard = append(heard, m)
		}
	}
	if len(heard) == 0 {
		return
	}
	row := func(name string, value func(Watched) float64) {
		slices.SortStableFunc(heard, func(a, b Watched) int { return cmp.Compare(value(b), value(a)) })
		fmt.Fprintf(w, "Machines' %s: median %.0f; most %.0f, on %s\n", name, value(heard[len(heard)/2]), value(heard[0]), heard[0].Address)
	}
	row("busy CPU, %", func(m Watched) float64 { return 100 * m.Busy })
	row("stolen CPU, %", func(m Watched) float64 { return 100 * m.Stolen })
	row("packets a second", func(m Watched) float64 { return m.Packets })
	row("resent packets a second", func(m Watched) float64 { return m.Resent })
}
