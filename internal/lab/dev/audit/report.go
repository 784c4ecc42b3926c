package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// examples is how many violations of each promise and trade are printed for a round.
const examples = 2

// report checks each round's history, and says what it found.
type report struct {
	out                io.Writer
	dir                string
	rounds, violations int
	trades             []trade
	// finished, played and inspected are of the rounds that were checked in full. The first has the kinds that had no error.
	finished  map[string]bool
	played    []string
	inspected bool
	// failures has each kind's last error.
	failures map[string]string
	// broken counts the violations of each claim.
	broken map[string]int
}

func newReport(out io.Writer, dir string, chosen []trade) *report {
	return &report{out: out, dir: dir, trades: chosen, finished: map[string]bool{}, failures: map[string]string{}, broken: map[string]int{}}
}

func (r *report) add(h *History) error {
	r.rounds++
	codes, slowest := map[string]int{}, new(Request)
	for _, request := range h.Requests {
		if request.length() > slowest.length() {
			slowest = request
		}
		if request.Error != "" {
			r.failures[request.Kind] = fmt.Sprintf("after %.1f s: %s", request.length().Seconds(), request.Error)
		}
		switch {
		case request.Error == "":
			r.finished[request.Kind] = r.finished[request.Kind] || !h.Unread
		case request.Code == "" && request.length() >= patience:
			codes["no answer to "+request.Kind]++
		case request.Code == "":
			codes["no connection"]++
		default:
			codes[request.Code]++
		}
	}
	found := Check(h)
	r.count(h, found)
	fmt.Fprintf(r.out, "round %d: %d requests, the slowest %.1f s (%s); errors: %s; %d violations\n",
		r.rounds, len(h.Requests), slowest.length().Seconds(), slowest.Kind, listCounts(codes), len(found))
	if h.RoundTrips > 0 {
		fmt.Fprintf(r.out, "  keys went to another shard and back %d times\n", h.RoundTrips)
	}
	if h.CachedReads > 0 {
		fmt.Fprintf(r.out, "  nodes answered %d reads from their caches\n", h.CachedReads)
	}
	if len(found) == 0 {
		return nil
	}
	r.violations += len(found)
	broken := map[string]int{}
	for _, v := range found {
		name := string(v.Promise)
		if len(v.Trades) > 0 {
			name += ", in " + v.Trades[0]
		}
		if broken[name]++; broken[name] <= examples {
			fmt.Fprintf(r.out, "  %s: %.700s\n", v.Promise, v.Detail)
		}
	}
	fmt.Fprintf(r.out, "  in all: %s\n", listCounts(broken))
	evidence, err := json.Marshal(map[string]any{"violations": found, "history": h})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.dir, fmt.Sprintf("round-%d.json", r.rounds)), evidence, 0o600)
}

func listCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

func (r *report) count(h *History, found []Violation) {
	r.inspected = r.inspected || h.Inspected
	if !h.Unread {
		r.played = append(r.played, h.Faults...)
	}
	for _, c := range claims {
		for _, v := range found {
			if c.brokenBy(v, h.Faults) {
				r.broken[c.id]++
			}
		}
	}
}

// unchecked names the kinds of request that never succeeded.
func (r *report) unchecked(some []trade) (kinds []string) {
	for _, w := range worksOf(some) {
		if !r.finished[w.kind] {
			kinds = append(kinds, w.kind)
		}
	}
	return slices.Compact(kinds)
}

func (r *report) verdict(c claim) string {
	needed := slices.DeleteFunc(slices.Clone(trades), func(t trade) bool { return t.name != c.trade })
	switch {
	case r.broken[c.id] > 0:
		return "broken"
	case len(r.unchecked(needed)) > 0, !c.faultIn(r.played), c.inspected && !r.inspected:
		return "not checked"
	}
	return "held"
}

func (r *report) finish() error {
	if r.rounds == 0 {
		return nil // the error that ended the run says why
	}
	for _, c := range claims {
		fmt.Fprintf(r.out, "%-4s %-12s %s\n", c.id, r.verdict(c), c.about)
	}
	var failures []error
	if r.violations > 0 {
		failures = append(failures, fmt.Errorf("%d violations", r.violations))
	}
	if kinds := r.unchecked(r.trades); len(kinds) > 0 {
		for _, kind := range kinds {
			if failure := r.failures[kind]; failure != "" {
				fmt.Fprintf(r.out, "%s failed %.700s\n", kind, failure)
			}
		}
		failures = append(failures, fmt.Errorf("these kinds of request never succeeded, so they were not checked: %s", strings.Join(kinds, "; ")))
	}
	if failures == nil {
		fmt.Fprintf(r.out, "no violation in %d rounds, with %d kinds of request\n", r.rounds, len(r.finished))
	}
	return errors.Join(failures...)
}
