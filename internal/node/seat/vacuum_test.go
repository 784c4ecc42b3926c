package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/cpu"
)

func TestTheAnalysisAfterAFailoverWaitsForASpareCore(t *testing.T) {
	const naptime = time.Minute
	for name, c := range map[string]struct {
		// The shard is whole after so many seconds, and the machine has the second load after so many.
		wholeAfter, relievedAfter int
		cores, busy, relieved     float64
		begins                    int
	}{
		"a planned failover":         {cores: 2, relieved: 0.5, begins: 5},
		"a machine of one core":      {cores: 1, relieved: 0.3, begins: 5},
		"a busy one of many":         {cores: 32, relieved: 28, begins: 5},
		"a zone has just returned":   {wholeAfter: 10, cores: 2, relieved: 0.5, begins: 15},
		"its leads have yet to move": {wholeAfter: 10, relievedAfter: 30, cores: 2, busy: 1.7, relieved: 0.9, begins: 35},
		"the zone stays away":        {wholeAfter: 1000, cores: 2, relieved: 0.5, begins: 60},
		"the machine stays busy":     {cores: 2, relieved: 1.7, begins: 60},
	} {
		var wait vacuumWait
		second := 0
		for !wait.over(naptime) {
			machine := cpu.Usage{Cores: c.cores, Busy: c.busy}
			if second++; second > c.relievedAfter {
				machine.Busy = c.relieved
			}
			wait.count(time.Second, second > c.wholeAfter, machine)
		}
		require.Equal(t, c.begins, second, name)
	}
}
