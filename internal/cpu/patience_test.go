package cpu

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPatienceRunsOutOnlyOnSpareCores(t *testing.T) {
	const while, longest = 100 * time.Millisecond, time.Second
	for name, c := range map[string]struct{ fullFor, stopAfter, want time.Duration }{
		"idle":           {0, time.Hour, while},
		"full for a bit": {320 * time.Millisecond, time.Hour, 300*time.Millisecond + while},
		"always full":    {time.Hour, time.Hour, longest},
		"stopped":        {0, while - 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, took := time.Now(), time.Duration(0)
			busy := func() float64 {
				if time.Since(began) < c.fullFor {
					return 1
				}
				return 0.5
			}
			p := giveUpAfter(while, longest, busy, func() { took = time.Since(began) })
			time.Sleep(c.stopAfter)
			p.Stop()
			time.Sleep(longest)
			require.Equal(t, c.want, took, name)
		})
	}
}
