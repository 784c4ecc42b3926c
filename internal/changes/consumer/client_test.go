package consumer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConsumerLeavesAZoneAtOnceAndTriesEveryRouter(t *testing.T) {
	for routers := 1; routers <= 60; routers++ {
		step, tried := stride(routers), map[int]bool{}
		for turn := range routers {
			tried[turn*step%routers] = true
		}
		require.Len(t, tried, routers)
		if routers%zones == 0 {
			require.GreaterOrEqual(t, step, routers/zones, "listed zone by zone")
			require.NotZero(t, step%zones, "listed in turn")
		}
	}
}
