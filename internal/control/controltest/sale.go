package controltest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/onsale"
)

// DuringSale runs events under a light on-sale, whose checker must find nothing
// and whose buyers must all be served in the end.
func DuringSale(t testing.TB, urls []string, events func(onsale.Sale)) *onsale.Report {
	t.Helper()
	type result struct {
		report *onsale.Report
		err    error
	}
	started, stop, results := make(chan onsale.Sale, 1), make(chan struct{}), make(chan result, 1)
	go func() {
		report, err := onsale.Run(t.Context(), onsale.Config{
			URLs: urls, Rate: 200, Events: 20, Connections: 8, Duration: time.Hour, Patience: Patience,
			Stop: stop, Started: func(sale onsale.Sale) { started <- sale },
		})
		close(started)
		results <- result{report, err}
	}()
	if sale, ok := <-started; ok {
		time.Sleep(time.Second)
		events(sale)
		time.Sleep(time.Second)
		close(stop)
	}
	sold := <-results
	require.NoError(t, sold.err)
	require.NoError(t, sold.report.Err(), "%+v", sold.report.Violations)
	require.Zero(t, sold.report.Checkouts.GaveUp, "checkouts that were never served")
	return sold.report
}

// Losses records when a test's faults were in force.
type Losses struct{ spans [][2]time.Time }

// Around runs what causes a loss and waits until the cluster has got over it.
func (l *Losses) Around(loss func()) {
	began := time.Now()
	loss()
	l.spans = append(l.spans, [2]time.Time{began, time.Now()})
}

// RequireNoOtherErrors allows a failed attempt only to a request that was open during a loss.
func (l *Losses) RequireNoOtherErrors(t testing.TB, report *onsale.Report) {
	t.Helper()
	t.Logf("failed attempts: %v", report.Errors)
	for i, second := range report.Timeline {
		due := report.Sale.Start.Add(time.Duration(i) * time.Second)
		open := due.Add(time.Second + second.Stall.Longest().Wait)
		excused := slices.ContainsFunc(l.spans, func(span [2]time.Time) bool { return open.After(span[0]) && due.Before(span[1]) })
		require.True(t, excused || second.Errors == 0, "%d attempts failed in second %d, at %v, with no loss: %v", second.Errors, i, due, report.Errors)
	}
}
