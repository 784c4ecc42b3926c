package onsale

import (
	"fmt"
	"io"
	"time"
)

// SpreadReport is what a report adds for a sale on several machines.
type SpreadReport struct {
	Machines int `json:"machines"`
	// ClockGap is the mean time between the probes of the clock, on the machine where that was longest.
	ClockGap        time.Duration `json:"clock_gap_ns"`
	LongestClockGap time.Duration `json:"longest_clock_gap_ns"`
	// HottestEvent and HottestShard are shares of all requests.
	HottestEvent float64 `json:"hottest_event_share"`
	HottestShard float64 `json:"hottest_shard_share"`
	// Changes counts the lines of the change streams, and ChangesInTime those consumed by the end of the sale.
	Changes       int `json:"changes"`
	ChangesInTime int `json:"changes_in_time"`
	Parts
	Watched []Watched `json:"watched,omitempty"`
}

func (s *SpreadReport) add(from *record, stream streamed) {
	mean, longest := from.Clock.Gaps()
	s.ClockGap, s.LongestClockGap = max(s.ClockGap, mean), max(s.LongestClockGap, longest)
	s.Changes += stream.Changes
	s.ChangesInTime += from.Changes
	s.Watched = append(s.Watched, from.Watched...)
}

func (s *SpreadReport) findHottest(requests []int64, shards []int, total int64) {
	byShard := map[int]float64{}
	for rank, count := range requests {
		share := float64(count) / float64(max(total, 1))
		byShard[shards[rank]] += share
		s.HottestEvent, s.HottestShard = max(s.HottestEvent, share), max(s.HottestShard, byShard[shards[rank]])
	}
}

func (s *SpreadReport) print(w io.Writer) {
	fmt.Fprintf(w, "Load machines: %d; clocks compared every %s, at worst %s\n", s.Machines, millis(s.ClockGap), millis(s.LongestClockGap))
	fmt.Fprintf(w, "Share of requests: %.2f%% for the hottest event, %.2f%% for the hottest shard\n", 100*s.HottestEvent, 100*s.HottestShard)
	s.ByShard.print(w, "shard")
	s.ByMachine.print(w, "load machine")
	printWatched(w, s.Watched)
	if s.Changes > 0 {
		fmt.Fprintf(w, "Changes streamed: %d, of which %d had come when the sale ended\n", s.Changes, s.ChangesInTime)
	}
}

// merge adds the counts and findings of a report on other requests.
func (r *Report) merge(other *Report) {
	r.All.merge(&other.All)
	for class, latency := range other.classes() {
		r.classes()[class].merge(latency)
	}
	for code, count := range other.Errors {
		r.Errors[code] += count
	}
	r.InDoubt += other.InDoubt
	r.Stall.merge(other.Stall)
	r.addFindings(other.Violations, other.Staleness)
	for i, second := range other.Timeline {
		sum := grown(&r.Timeline, i)
		sum.Served += second.Served
		sum.Errors += second.Errors
		sum.Stall.merge(second.Stall)
	}
	for i := range other.Curve {
		grown(&r.Curve, i).Add(&other.Curve[i])
	}
}

func (l *Latency) merge(other *Latency) {
	l.Served, l.GaveUp, l.Max = l.Served+other.Served, l.GaveUp+other.GaveUp, max(l.Max, other.Max)
	l.LongestAttempt = max(l.LongestAttempt, other.LongestAttempt)
}

func (s *Stalls) merge(other Stalls) {
	s.Surviving.merge(other.Surviving)
	s.Lost.merge(other.Lost)
}

func (s *Stall) merge(other Stall) {
	count := s.Checkouts + other.Checkouts
	if other.Wait > s.Wait {
		*s = other
	}
	s.Checkouts = count
}
