package chart

import (
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"strings"
	"time"

	"zoneproof/internal/lab/onsale"
)

// The layout, in pixels. Marks have their texts above the first panel.
const (
	width, height    = 1200, 720
	left, right      = 70, 1070
	firstTop         = 190
	panelHeight, gap = 220, 45
	// maxPoints keeps a long sale's lines legible: a point then covers several ticks.
	maxPoints = 600
)

const blue, green, orange, red = "#0969da", "#1a7f37", "#bc4c00", "#cf222e"

type series struct {
	name, colour string
	value        func(t *onsale.Tick, seconds float64) float64
}

var (
	throughput = []series{
		{"requests", blue, func(t *onsale.Tick, seconds float64) float64 { return float64(t.Served) / seconds }},
		{"checkouts", green, func(t *onsale.Tick, seconds float64) float64 { return float64(t.Checkouts) / seconds }},
	}
	latency = []series{
		{"longest checkout", red, func(t *onsale.Tick, _ float64) float64 { return millis(t.Stall.Longest().Wait) }},
		{"p99", orange, func(t *onsale.Tick, _ float64) float64 { return millis(t.Waits.Within(990)) }},
		{"p50", blue, func(t *onsale.Tick, _ float64) float64 { return millis(t.Waits.Within(500)) }},
	}
)

// axis maps values to heights from 0 to 1, and says which to rule.
type axis struct {
	height func(float64) float64
	rules  []float64
}

func linear(highest float64) axis {
	step := roundStep(highest / 8)
	var rules []float64
	for i := range int(math.Ceil(highest/step)) + 1 {
		rules = append(rules, float64(i)*step)
	}
	return axis{func(v float64) float64 { return v / rules[len(rules)-1] }, rules}
}

func logarithmic(highest float64) axis {
	rules := []float64{1, 10}
	for rules[len(rules)-1] < highest {
		rules = append(rules, 10*rules[len(rules)-1])
	}
	return axis{func(v float64) float64 { return math.Log10(max(v, 1)) / float64(len(rules)-1) }, rules}
}

// roundStep is the lowest of 1, 2, 5, 10, 20 and so on that is no less than its argument.
func roundStep(least float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, digit := range []float64{1, 2, 5} {
			if digit*power >= least {
				return digit * power
			}
		}
	}
}

type drawing struct {
	strings.Builder
	report *onsale.Report
	points []onsale.Tick
	each   time.Duration // that a point covers
}

// WriteSVG draws throughput above latency, with a line through both for each mark.
func WriteSVG(w io.Writer, report *onsale.Report, marks []Mark) error {
	sale := &report.Sale
	if len(report.Curve) == 0 || sale.Duration < onsale.TickLength {
		return errors.New("the report has no curve: give what `zoneproof onsale --json` printed, for a sale of a second or more")
	}
	d := &drawing{report: report, each: (sale.Duration / maxPoints).Truncate(onsale.TickLength) + onsale.TickLength}
	for from := time.Duration(0); from+d.each <= sale.Duration; from += d.each {
		point, _ := sum(report, from, from+d.each)
		d.points = append(d.points, point)
	}
	fmt.Fprintf(d, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", width, height)
	d.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	d.text(left, 22, `font-size="15" font-weight="bold"`, fmt.Sprintf("%.0f requests a second for %.0f s: %s",
		report.Throughput, sale.Duration.Seconds(), strings.ToUpper(string(report.Verdict))))
	d.panel(firstTop, "Served a second", throughput, linear)
	bottom := d.panel(firstTop+panelHeight+gap, "Wait in ms, by when it began", latency, logarithmic)
	for _, seconds := range linear(sale.Duration.Seconds()).rules {
		if at := time.Duration(seconds) * time.Second; at <= sale.Duration {
			d.text(d.x(at), bottom+18, `text-anchor="middle"`, fmt.Sprintf("%.0f s", at.Seconds()))
		}
	}
	for _, mark := range during(report, marks) {
		x, y := d.x(mark.At), float64(firstTop-24)
		fmt.Fprintf(d, `<path d="M%.1f %.0fV%.0f" stroke="#57606a" stroke-dasharray="3 3"/>`+"\n", x, y+4, bottom)
		d.text(x, y, fmt.Sprintf(`transform="rotate(-50 %.1f %.0f)"`, x, y), mark.Text)
	}
	d.WriteString("</svg>\n")
	_, err := io.WriteString(w, d.String())
	return err
}

func (d *drawing) x(at time.Duration) float64 {
	return left + (right-left)*float64(at)/float64(d.report.Sale.Duration)
}

func (d *drawing) text(x, y float64, attributes, text string) {
	fmt.Fprintf(d, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func (d *drawing) panel(top float64, title string, lines []series, scale func(highest float64) axis) (bottom float64) {
	highest := 1.0
	for _, line := range lines {
		for i := range d.points {
			highest = max(highest, line.value(&d.points[i], d.each.Seconds()))
		}
	}
	a, bottom := scale(highest), top+panelHeight
	y := func(value float64) float64 { return bottom - panelHeight*a.height(value) }
	d.text(10, top-10, `font-weight="bold"`, title)
	for _, rule := range a.rules {
		fmt.Fprintf(d, `<path d="M%d %.1fH%d" stroke="#d0d7de"/>`+"\n", left, y(rule), right)
		d.text(left-6, y(rule)+4, `text-anchor="end"`, fmt.Sprintf("%.0f", rule))
	}
	for place, line := range lines {
		fmt.Fprintf(d, `<polyline fill="none" stroke="%s" stroke-width="1.2" points="`, line.colour)
		for i := range d.points {
			fmt.Fprintf(d, "%.1f,%.1f ", d.x(time.Duration(i)*d.each+d.each/2), y(line.value(&d.points[i], d.each.Seconds())))
		}
		d.WriteString(`"/>` + "\n")
		d.text(right+8, top+panelHeight/2+float64(16*place), `fill="`+line.colour+`"`, line.name)
	}
	return bottom
}
