package observe

import (
	"fmt"
	"maps"

	"github.com/prometheus/client_golang/prometheus"

	"zoneproof/internal/waits"
)

const prefix = "zoneproof_"

// Scrape takes the values of one scrape. It puts "zoneproof_" before each name.
type Scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

// With returns a Scrape that adds a label to all its values.
func (s Scrape) With(label string, value any) Scrape {
	labels := prometheus.Labels{label: fmt.Sprint(value)}
	maps.Copy(labels, s.labels)
	return Scrape{s.out, labels}
}

// Gauge reports a value that may rise and fall.
func (s Scrape) Gauge(name, help string, value float64) {
	s.report(name, help, prometheus.GaugeValue, value)
}

// Flag reports 1 or 0.
func (s Scrape) Flag(name, help string, set bool) {
	var value float64
	if set {
		value = 1
	}
	s.Gauge(name, help, value)
}

// Counter reports how often something has happened since the process started.
func (s Scrape) Counter(name, help string, count uint64) {
	s.report(name, help, prometheus.CounterValue, float64(count))
}

// Waits reports a histogram for each kind of wait. It gives every second bucket, since a
// router has them for each shard.
func (s Scrape) Waits(name, help string, readings waits.Readings) {
	desc := prometheus.NewDesc(prefix+name, help, []string{"wait"}, s.labels)
	for kind, reading := range readings {
		buckets := map[float64]uint64{}
		var count uint64
		for i, n := range reading.Counts[:waits.Buckets-1] {
			if count += n; i%2 == 1 {
				buckets[waits.Bound(i).Seconds()] = count
			}
		}
		s.out <- prometheus.MustNewConstHistogram(desc, reading.Count(), reading.Sum.Seconds(), buckets, string(kind))
	}
}

func (s Scrape) report(name, help string, kind prometheus.ValueType, value float64) {
	desc := prometheus.NewDesc(prefix+name, help, nil, s.labels)
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s.out <- metric
}

type collector func(Scrape)

func (c collector) Describe(chan<- *prometheus.Desc)     {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(Scrape{out: out}) }

// Durations makes a histogram for stalls, with a series from the start for each value of
// its label, so that the first observation shows as an increase.
func Durations(name, help, label string, values ...string) *prometheus.HistogramVec {
	histogram := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + name, Help: help, Buckets: []float64{.025, .05, .1, .25, .5, 1, 2, 5, 10},
	}, []string{label})
	for _, value := range values {
		histogram.WithLabelValues(value)
	}
	return histogram
}
