package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsAddUpButRunningDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w waiting
		description := w.Begin()
		time.Sleep(time.Second)
		primary := w.Begin()
		time.Sleep(2 * time.Second)
		w.End(primary)
		require.Equal(t, 3*time.Second, time.Since(w.arrival()))
		time.Sleep(time.Second)
		w.End(description)

		time.Sleep(time.Minute) // a statement runs
		primary = w.Begin()
		time.Sleep(time.Second)
		w.End(primary)
		require.Equal(t, 5*time.Second, time.Since(w.arrival()))
	})
}
