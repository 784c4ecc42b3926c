package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"zoneproof/internal/lab/onsale"
)

// totals add up the sales' reports.
type totals struct {
	sales, checkouts, reads, gaveUp, inDoubt int
	bundles                                  [sold + 1]int // by what the buyer was told
	// recovery is the longest time from the end of a round until the cluster was whole.
	recovery, staleness time.Duration
}

func (t *totals) add(report *onsale.Report) {
	t.sales++
	t.checkouts += report.Checkouts.Served
	t.reads += report.PrimaryReads.Served + report.ReplicaReads.Served + report.ReadBacks.Served
	t.gaveUp += report.Checkouts.GaveUp
	t.inDoubt += report.InDoubt
	t.staleness = max(t.staleness, report.Staleness)
}

func (t *totals) addBundles(heard []told) {
	for _, outcome := range heard {
		t.bundles[outcome]++
	}
}

// countFault returns the fault's number.
func (r *run) countFault(kind string) int {
	r.mu.Lock()
	r.faults[kind]++
	r.mu.Unlock()
	return r.faultCount()
}

func (r *run) faultCount() (total int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, count := range r.faults {
		total += count
	}
	return total
}

func (r *run) summarize(err error, interrupted bool) {
	var b strings.Builder
	fmt.Fprintf(&b, "\nSeed %d: %d faults in %s\n", r.Seed, r.faultCount(), time.Since(r.start).Round(time.Second))
	for _, kind := range slices.Sorted(maps.Keys(r.faults)) {
		fmt.Fprintf(&b, "  %-18s %5d\n", kind, r.faults[kind])
	}
	t := r.totals
	fmt.Fprintf(&b, "Elections: %d. Rewinds begun: %d. Copies begun: %d.\n", r.logs.elections, r.logs.rewinds, r.logs.copies)
	fmt.Fprintf(&b, "Sales: %d, with %d checkouts and %d reads served. Checkouts given up: %d. Commits in doubt: %d.\n",
		t.sales, t.checkouts, t.reads, t.gaveUp, t.inDoubt)
	fmt.Fprintf(&b, "Bundles across shards: %d sold, %d refused, %d in doubt.\n", t.bundles[sold], t.bundles[refused], t.bundles[inDoubt])
	fmt.Fprintf(&b, "Moves between shards: %s.\n", &r.shuffle)
	fmt.Fprintf(&b, "Change stream: %s.\n", r.stream.totals())
	fmt.Fprintf(&b, "Longest recovery: %s. Greatest replica staleness seen: %s.\n", t.recovery.Round(time.Millisecond), t.staleness.Round(time.Millisecond))
	switch {
	case err == nil:
		b.WriteString("Verdict: PASS\n")
	case interrupted:
		b.WriteString("Verdict: none, since the run was interrupted\n")
	default:
		b.WriteString("Verdict: FAIL\n")
	}
	fmt.Fprint(r.out, b.String())
}
