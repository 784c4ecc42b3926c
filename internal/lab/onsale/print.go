package onsale

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// Print writes the report for a person to read.
func (r *Report) Print(w io.Writer) error {
	var b strings.Builder
	database := "stock PostgreSQL"
	if r.Sale.Zoneproof {
		database = "zoneproof"
	}
	load := fmt.Sprint(r.Sale.Rate, " offered")
	if r.Sale.Clients > 0 {
		load = fmt.Sprint(r.Sale.Clients, " clients")
	}
	client := "expert"
	if r.Sale.Ordinary {
		client = "ordinary"
	}
	fmt.Fprintf(&b, "Sale of %d events on %s for %.1f s (%s client, %s, %s, seed %d): %.0f requests a second served, %s\n\n",
		r.Sale.Events, database, r.Sale.Duration.Seconds(), client, r.Sale.Workload, r.Sale.Style, r.Sale.Seed, r.Throughput, load)

	const columns = "%-14s %9v %8v %10s %10s %10s %10s\n"
	fmt.Fprintf(&b, columns, "", "served", "gave up", "p50", "p99", "p99.9", "max")
	row := func(name string, l Latency) {
		fmt.Fprintf(&b, columns, name, l.Served, l.GaveUp, millis(l.P50), millis(l.P99), millis(l.P999), millis(l.Max))
	}
	row("checkouts", r.Checkouts)
	row("primary reads", r.PrimaryReads)
	row("replica reads", r.ReplicaReads)
	row("read-backs", r.ReadBacks)

	fmt.Fprintf(&b, "\nFailed attempts: %s\n", r.errorCounts())
	fmt.Fprintf(&b, "Longest single attempt: %s\n", millis(r.All.LongestAttempt))
	fmt.Fprintf(&b, "Commits in doubt: %d\n", r.InDoubt)
	fmt.Fprintf(&b, "Greatest replica staleness seen: %s\n", millis(r.Staleness))
	if r.Spread != nil {
		r.Spread.print(&b)
	}
	for _, o := range r.Outages {
		fmt.Fprintf(&b, "Router %d was down from %.2f s to %.2f s\n", o.Router, o.From.Seconds(), o.Until.Seconds())
	}
	r.printStalls(&b)
	r.printVerdict(&b)
	_, err := io.WriteString(w, b.String())
	return err
}

// printStalls tells routers apart only for an expert, since nobody else knows which were lost.
func (r *Report) printStalls(b *strings.Builder) {
	if !r.Sale.Ordinary {
		fmt.Fprintf(b, "Longest checkout stall on surviving routers: %s\n", r.Stall.Surviving)
		fmt.Fprintf(b, "Longest checkout stall on a lost router: %s\n\n", r.Stall.Lost)
		return
	}
	longest := r.Stall.Longest()
	fmt.Fprintf(b, "Longest checkout stall: %s\n", longest)
	fmt.Fprintf(b, "Attempts of that checkout: %d, which took %s; the rest was waiting for the pool or to retry\n\n", longest.Attempts, millis(longest.InDatabase))
}

func (r *Report) errorCounts() string {
	var counts []string
	for _, code := range slices.Sorted(maps.Keys(r.Errors)) {
		counts = append(counts, fmt.Sprintf("%s: %d", code, r.Errors[code]))
	}
	if len(counts) == 0 {
		return "none"
	}
	return strings.Join(counts, ", ")
}

func (r *Report) printVerdict(b *strings.Builder) {
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		fmt.Fprintf(b, "%s: %d\n", rule, r.Violations[rule].Count)
		for _, example := range r.Violations[rule].Examples {
			fmt.Fprintf(b, "  %s\n", example)
		}
	}
	reason := "no order was lost, doubled or double-sold, and every read kept its promise"
	if err := r.Err(); err != nil {
		reason = err.Error()
	}
	fmt.Fprintf(b, "Verdict: %s; %s\n", strings.ToUpper(string(r.Verdict)), reason)
}

func (s Stall) String() string {
	if s.Checkouts == 0 {
		return "no checkouts"
	}
	return fmt.Sprintf("%s, starting at %.2f s (of %d checkouts)", millis(s.Wait), s.Due.Seconds(), s.Checkouts)
}

func millis(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
