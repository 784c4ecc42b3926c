package bench

import (
	"fmt"
	"strings"
	"time"

	"zoneproof/internal/lab/onsale"
)

// ordeal is one sale that lasts through many faults.
type ordeal struct {
	*sale
	turn   int
	phases []phase
}

// phase is a stretch of an ordeal. It lasts until the next, and counts the requests that end in it.
type phase struct {
	name string
	rows stallRows
	from time.Duration
	// more, if set, reports what else is known of the phase.
	more func(from, until time.Duration)
}

// stallRows take a phase's longest checkout, and the attempts that failed in some ways.
type stallRows struct {
	longest  []*row
	failures []failureRow
}

type failureRow struct {
	*row
	code string // as in onsale.Report.Errors, or empty for all
}

var (
	twoZonesServe  = &row{name: "two zones serve, per s"}
	longestHealthy = stallRows{longest: []*row{{name: "between faults, ms", worst: true}}}

	zoneFrozen       = lostZoneRows("frozen")
	zoneCutOff       = lostZoneRows("cut off")
	zoneDead         = lostZoneRows("killed")
	zoneReturns      = faultRows("returning", 350)
	zoneFar          = faultRows("40 ms away", 1500)
	zoneLossy        = faultRows("losing 3%", 1500)
	allSwitched      = plannedRows("all switched over", target{atMost, 250, false})
	routersRestarted = plannedRows("routers restarted", target{atMost, 100, false})
	noFault          = plannedRows("no fault", target{})

	none = target{atMost, 0, false}
)

func faultRows(name string, worst float64) stallRows {
	return stallRows{
		longest: []*row{{name: name + ": worst, ms", target: target{atMost, worst, false}, worst: true}},
		failures: []failureRow{
			{&row{name: name + ": broken connections", target: none, worst: true}, "broken"},
			{&row{name: name + ": 08007", target: none, worst: true}, "08007"},
		},
	}
}

func lostZoneRows(name string) stallRows {
	rows := faultRows(name, 600)
	rows.longest = append(rows.longest, &row{name: name + ": median, ms", target: target{atMost, 300, false}})
	return rows
}

func plannedRows(name string, worst target) stallRows {
	return stallRows{
		longest:  []*row{{name: name + ": worst, ms", target: worst, worst: true}},
		failures: []failureRow{{row: &row{name: name + ": errors", target: none, worst: true}}},
	}
}

func (o *ordeal) begin(name string, rows stallRows) {
	o.phases = append(o.phases, phase{name: name, rows: rows, from: o.now()})
}

// report follows the end of the sale.
func (o *ordeal) report() {
	for i, p := range o.phases {
		until := unlimited
		if i+1 < len(o.phases) {
			until = o.phases[i+1].from
		}
		report := o.history.Measure(func(r *onsale.Request) bool { return p.from <= r.End() && r.End() < until })
		longest := report.Stall.Longest()
		o.trial.say("%s, %d offered: longest checkout %.0f ms (%s), median %.1f ms, p99 %.0f ms; %d in doubt; errors %v",
			p.name, o.Rate, millis(longest.Wait), o.course(longest, p.from), millis(report.Checkouts.P50), millis(report.Checkouts.P99), report.InDoubt, report.Errors)
		for _, r := range p.rows.longest {
			o.trial.note(r, millis(longest.Wait))
		}
		report.Errors[""] = failures(report)
		for _, r := range p.rows.failures {
			o.trial.note(r.row, float64(report.Errors[r.code]))
		}
		if p.more != nil {
			p.more(p.from, until)
		}
	}
}

// course tells when a checkout was due, and when its last few attempts ran, in ms since a moment.
func (o *ordeal) course(checkout onsale.Stall, since time.Duration) string {
	const shownAttempts = 4
	steps := []string{fmt.Sprintf("due at %.0f", millis(checkout.Due-since))}
	for _, r := range o.history.Requests {
		if r.Due != checkout.Due || r.Event != checkout.Event {
			continue
		}
		for _, a := range r.Attempts[max(len(r.Attempts)-shownAttempts, 0):] {
			steps = append(steps, strings.TrimSpace(fmt.Sprintf("%.0f to %.0f %s %s", millis(a.Call-since), millis(a.Return-since), a.Outcome, a.Code)))
		}
	}
	return strings.Join(steps, ", ")
}
