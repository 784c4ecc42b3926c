package audit

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// examples is how many violations of each promise are printed for a round.
const examples = 3

// report checks each round's history, and says what it found.
type report struct {
	out                io.Writer
	dir                string
	rounds, violations int
	// finished counts the requests of each kind that had no error.
	finished map[string]int
}

func newReport(out io.Writer, dir string) *report {
	return &report{out: out, dir: dir, finished: map[string]int{}}
}

func (r *report) add(h *History) error {
	r.rounds++
	codes, slowest := map[string]int{}, new(Request)
	for _, request := range h.Requests {
		if request.length() > slowest.length() {
			slowest = request
		}
		switch {
		case request.Error == "":
			r.finished[request.Kind]++
		case request.Code == "" && request.length() >= patience:
			codes["no answer to "+request.Kind]++
		case request.Code == "":
			codes["no connection"]++
		default:
			codes[request.Code]++
		}
	}
	found := Check(h)
	fmt.Fprintf(r.out, "round %d: %d requests, the slowest %.1f s (%s); errors: %s; %d violations\n",
		r.rounds, len(h.Requests), slowest.length().Seconds(), slowest.Kind, listCounts(codes), len(found))
	if len(found) == 0 {
		return nil
	}
	r.violations += len(found)
	broken := map[string]int{}
	for _, v := range found {
		if broken[string(v.Promise)]++; broken[string(v.Promise)] <= examples {
			fmt.Fprintf(r.out, "  %s: %s\n", v.Promise, v.Detail)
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

func (r *report) finish() error {
	if r.violations > 0 {
		return fmt.Errorf("%d violations", r.violations)
	}
	if r.rounds == 0 {
		return nil // the error that ended the run says why
	}
	unchecked := slices.DeleteFunc(kinds(), func(kind string) bool { return r.finished[kind] > 0 })
	if len(unchecked) > 0 {
		return fmt.Errorf("these kinds of request never succeeded, so they were not checked: %s", strings.Join(unchecked, "; "))
	}
	fmt.Fprintf(r.out, "no violation in %d rounds, with %d kinds of request\n", r.rounds, len(r.finished))
	return nil
}
