package controltest

import (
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
