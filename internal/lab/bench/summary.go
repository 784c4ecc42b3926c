package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

const summaryVersion = 1

// Summary is the outcome of a run.
type Summary struct {
	Version        int       `json:"version"`
	Config         Config    `json:"config"`
	GeneratorCores int       `json:"generator_cores"`
	PgBouncer      string    `json:"pgbouncer,omitempty"`
	Results        []*Result `json:"results"`
}

// Result is one row, for both sides.
type Result struct {
	Name string `json:"name"`
	// Runs has every figure, in the order of measuring.
	Runs map[Side][]float64 `json:"runs"`
	// Figures has the worst run of a stall, and the median run of a cost.
	Figures map[Side]float64 `json:"figures"`
	// Ratio is zoneproof's figure over the peer's, or 0 if one is missing.
	Ratio  float64 `json:"ratio,omitempty"`
	Target string  `json:"target,omitempty"`
	// Verdict is "met", "missed", or empty if there is nothing to judge.
	Verdict string `json:"verdict,omitempty"`
}

func (s *Summary) add(r *row, side Side, value float64) {
	i := slices.IndexFunc(s.Results, func(result *Result) bool { return result.Name == r.name })
	if i < 0 {
		i = len(s.Results)
		s.Results = append(s.Results, &Result{Name: r.name, Target: r.target.String(), Runs: map[Side][]float64{}, Figures: map[Side]float64{}})
	}
	result := s.Results[i]
	result.Runs[side] = append(result.Runs[side], value)
	sorted := slices.Sorted(slices.Values(result.Runs[side]))
	result.Figures[side] = (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
	if r.worst {
		result.Figures[side] = slices.Max(sorted)
	}
	result.judge(r.target)
}

func (r *Result) judge(t target) {
	figure, known := r.Figures[Ours]
	if r.Ratio = ratio(figure, r.Figures[Peer]); t.ofPeer {
		figure, known = r.Ratio, known && r.Figures[Peer] > 0
	}
	switch {
	case !known || t.relation == "":
		r.Verdict = ""
	case t.met(figure):
		r.Verdict = "met"
	default:
		r.Verdict = "missed"
	}
}

// ratio is 0 where there is none, which JSON can hold.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// Print writes the summary as a table.
func (s *Summary) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%d cores for the servers, %d for the generator", s.Config.Cores, s.GeneratorCores)
	if !slices.Contains(s.Config.Only, unevenFleet) {
		fmt.Fprintf(&text, "; %s between zones", roundTrip)
	}
	if s.PgBouncer != "" {
		text.WriteString("; PgBouncer " + s.PgBouncer)
	}
	text.WriteString("\n\tzoneproof\tpeer\tratio\ttarget\t\truns\n")
	for _, r := range s.Results {
		var ratio string
		if r.Ratio > 0 {
			ratio = fmt.Sprintf("%.2f×", r.Ratio)
		}
		runs := numbers(r.Runs[Ours]...)
		if len(r.Runs[Peer]) > 0 {
			runs += " | " + numbers(r.Runs[Peer]...)
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", r.Name, r.figure(Ours), r.figure(Peer), ratio, r.Target, r.Verdict, runs)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func (r *Result) figure(side Side) string {
	if figure, measured := r.Figures[side]; measured {
		return numbers(figure)
	}
	return ""
}

func numbers(values ...float64) string {
	texts := make([]string, len(values))
	for i, value := range values {
		if texts[i] = fmt.Sprintf("%.3g", value); value >= 100 {
			texts[i] = fmt.Sprintf("%.0f", value)
		}
	}
	return strings.Join(texts, " ")
}
