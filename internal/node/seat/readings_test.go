package seat

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

func TestADiskIsSlowOnlyIfSmallFlushesKeepTakingLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk flushTimer
		flush := func(took time.Duration, bytes wal.LSN) time.Duration {
			disk.add(time.Now().Add(-took), bytes)
			return disk.reading(time.Now())
		}
		flush(time.Millisecond, 100)
		require.Equal(t, time.Millisecond, flush(time.Second, 100), "a hiccup")
		require.Equal(t, 450*time.Millisecond, flush(450*time.Millisecond, 100), "it crawls")
		require.Zero(t, disk.reading(time.Now().Add(time.Minute)), "that was long ago")
		flush(time.Second, 99<<20)
		require.Equal(t, 10*time.Millisecond, flush(time.Second, 99<<20), "a bulk load")
	})
}

func TestSeatsHeedDrainsPausesAndUpgrades(t *testing.T) {
	all := [3]bool{true, true, true}
	for name, c := range map[string]struct {
		change func(*topology.Topology)
		want   [3]bool
	}{
		"nothing":         {func(*topology.Topology) {}, [3]bool{}},
		"drained zone":    {func(t *topology.Topology) { t.Policy.Drained[2] = true }, [3]bool{2: true}},
		"drained machine": {func(t *topology.Topology) { t.Machines[0].Drained = true }, [3]bool{0: true}},
		"pause":           {func(t *topology.Topology) { t.Policy.Paused = true }, all},
		"upgrade":         {func(t *topology.Topology) { t.Machines[1].Image = "newer" }, all},
		"a seat moves":    {func(t *topology.Topology) { t.Shards[0].Move.From = "old" }, all},
	} {
		top := &topology.Topology{
			Machines: []topology.Machine{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			Shards:   []topology.Shard{{Seats: [3]topology.Seat{{Machine: "a"}, {Machine: "b"}, {Machine: "c"}}}},
		}
		c.change(top)
		require.Equal(t, c.want, barred(top, 0), name)
	}
}
