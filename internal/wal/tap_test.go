package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCalmOutlastsAFailoverOnlyIfNoRecordWasMissed(t *testing.T) {
	show := func(tap *Tap, numbers ...LSN) {
		for _, n := range numbers {
			tap.Show(&Record{Start: 64 * n, End: 64 * (n + 1)})
		}
	}
	commit := func(tap *Tap, n LSN) {
		tap.Show(&Record{Start: 64 * n, End: 64 * (n + 1), manager: managerTransaction, info: commitPrepared})
	}
	for name, test := range map[string]struct {
		then func(earlier, tap *Tap)
		calm time.Duration
	}{
		"they overlap":                 {func(_, tap *Tap) { show(tap, 2, 3, 4) }, time.Minute},
		"it begins inside a record":    {func(_, tap *Tap) { tap.Show(&Record{Tail: true, End: 128}); show(tap, 2) }, time.Minute},
		"the earlier catches up":       {func(earlier, tap *Tap) { show(tap, 5); show(earlier, 4, 5) }, time.Minute},
		"it has been shown nothing":    {func(_, _ *Tap) {}, 0},
		"one lies between them":        {func(_, tap *Tap) { show(tap, 5) }, 0},
		"it skips one":                 {func(_, tap *Tap) { show(tap, 3, 5) }, 0},
		"the earlier skips one":        {func(earlier, tap *Tap) { show(tap, 5); show(earlier, 5) }, 0},
		"the earlier has a commit":     {func(earlier, tap *Tap) { commit(earlier, 4); show(earlier, 5); show(tap, 5) }, 0},
		"it has one":                   {func(_, tap *Tap) { show(tap, 3); commit(tap, 4) }, 0},
		"the log is another":           {func(earlier, tap *Tap) { earlier.Break(); show(tap, 2) }, 0},
		"the earlier has begun on one": {func(earlier, tap *Tap) { earlier.Break(); show(earlier, 2, 3); show(tap, 2) }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			earlier := new(Tap)
			show(earlier, 1, 2, 3)
			time.Sleep(time.Minute)
			tap := &Tap{Earlier: earlier}
			test.then(earlier, tap)
			require.Equal(t, test.calm, tap.Calm(), name)
		})
	}
}

// A replica that follows anew is sent its last segment again, and PostgreSQL may show all of that already.
func TestCalmWaitsForTheRecordsThatWereHeld(t *testing.T) {
	record := func(n LSN) *Record { return &Record{Start: 64 * n, End: 64 * (n + 1)} }
	for _, earlierGetsThere := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			earlier := new(Tap)
			earlier.Show(record(1))
			earlier.Show(record(2))
			time.Sleep(time.Minute)
			tap := &Tap{Earlier: earlier, Held: record(3).End}
			tap.Show(record(1))
			tap.Show(record(2))
			require.Zero(t, tap.Calm(), "the last record may be a commit")
			if earlierGetsThere {
				earlier.Show(record(3))
			} else {
				tap.Show(record(3))
			}
			require.Equal(t, time.Minute, tap.Calm())
		})
	}
}
