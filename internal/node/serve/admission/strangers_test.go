package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func tenants(count int) (all []*load) {
	for i := range count {
		l := checkouts(uint64(i), 1, ms)
		l.Role = "tenant" + strconv.Itoa(i)
		all = append(all, l)
	}
	return all
}

func TestManyRolesHaveTheirBackendsOpenedAtOnce(t *testing.T) {
	const roles = 200
	t.Run("after a failover", func(t *testing.T) {
		w, all := newFullWorld(t), tenants(roles)
		w.openDelay = 5 * ms
		for _, l := range all {
			w.burst(l, 1)
		}
		w.runUntil(time.Minute)
		for _, l := range all {
			require.Less(t, l.longestWait(), roles*(openCost+w.openDelay)*3/2/time.Duration(machine.Cores))
		}
		w.requireEmpty()
	})
	t.Run("while they outnumber the backends", func(t *testing.T) {
		w, all := newWorld(t, Limits{Backends: roles / 4, Cores: machine.Cores}, 1), tenants(roles)
		w.openDelay = 5 * ms
		for _, l := range all {
			w.offer(l, 1, 20*time.Second)
		}
		w.runUntil(time.Minute)
		for _, l := range all {
			require.Less(t, l.longestWait(), 4*slowAfter)
		}
	})
}
