// Package chart draws a sale's report over time, and sums it up between the marks of faults.
package chart

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"zoneproof/internal/lab/onsale"
)

// Mark is something that was done to the database, at a time since the start of the sale.
type Mark struct {
	At   time.Duration
	Text string
}

// ReadMarks reads lines of a time and a text. The time is either since start, as in 90s, or as
// "date -u +%FT%T.%NZ" prints it.
func ReadMarks(r io.Reader, start time.Time) ([]Mark, error) {
	var marks []Mark
	lines := bufio.NewScanner(r)
	for number := 1; lines.Scan(); number++ {
		line := strings.TrimSpace(lines.Text())
		if line == "" {
			continue
		} else if strings.Contains(line, "\r") {
			return nil, fmt.Errorf("line %d has a carriage return: end each line with a line feed", number)
		}
		when := strings.Fields(line)[0]
		at, err := time.ParseDuration(when)
		if wall, wallErr := time.Parse(time.RFC3339, when); wallErr == nil {
			at, err = wall.Sub(start), nil
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: start it with a time such as 90s or 2027-01-05T09:30:00Z, not %q", number, when)
		}
		marks = append(marks, Mark{At: at, Text: strings.TrimSpace(line[len(when):])})
	}
	slices.SortStableFunc(marks, func(a, b Mark) int { return cmp.Compare(a.At, b.At) })
	return marks, lines.Err()
}

// during keeps the marks that fall within a sale.
func during(report *onsale.Report, marks []Mark) []Mark {
	return slices.DeleteFunc(slices.Clone(marks), func(m Mark) bool { return m.At < 0 || m.At >= report.Sale.Duration })
}

// sum adds up the ticks from the one that holds a time, to before the one that holds another.
func sum(report *onsale.Report, from, until time.Duration) (total onsale.Tick, seconds float64) {
	first, end := int(from/onsale.TickLength), int(until/onsale.TickLength)
	for i := first; i < min(end, len(report.Curve)); i++ {
		total.Add(&report.Curve[i])
	}
	return total, float64(end-first) * onsale.TickLength.Seconds()
}

// WriteTable gives a row for the time from each mark to the next.
func WriteTable(w io.Writer, report *onsale.Report, marks []Mark) error {
	marks = slices.Concat([]Mark{{Text: "start"}}, during(report, marks), []Mark{{At: report.Sale.Duration}})
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "from s\trequests/s\tcheckouts/s\tp50 ms\tp99 ms\tlongest checkout ms\tof that, in the database\tfailed attempts\t")
	for i, mark := range marks[:len(marks)-1] {
		t, seconds := sum(report, mark.At, marks[i+1].At)
		seconds = max(seconds, onsale.TickLength.Seconds())
		fmt.Fprintf(table, "%.1f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\t%d\t  %s\n", mark.At.Seconds(),
			float64(t.Served)/seconds, float64(t.Checkouts)/seconds, millis(t.Waits.Within(500)), millis(t.Waits.Within(990)),
			millis(t.Stall.Longest().Wait), millis(t.Stall.Longest().InDatabase), t.Errors, mark.Text)
	}
	return table.Flush()
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }
