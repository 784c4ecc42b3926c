package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsAddUpButRunningDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w waiting
		description := w.begin()
		time.Sleep(time.Second)
		primary := w.begin()
		time.Sleep(2 * time.Second)
		w.end(primary)
		require.Equal(t, 3*time.Second, time.Since(w.arrival()))
		time.Sleep(time.Second)
		w.end(description)

		time.Sleep(time.Minute) // a statement runs
		primary = w.begin()
		time.Sleep(time.Second)
		w.end(primary)
		require.Equal(t, 5*time.Second, time.Since(w.arrival()))
	})
}
