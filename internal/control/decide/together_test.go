package decide

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

func TestAZoneIsDrainedAndRefilledManyShardsAtATime(t *testing.T) {
	const shards, machines = 256, 40
	fleet := provision.Fleet{Shards: shards, Routers: []string{"a=a0"}, NodePort: 7400, RouterPort: 6432}
	for i := range topology.Zones * machines {
		fleet.Nodes = append(fleet.Nodes, fmt.Sprintf("%[1]c=%[1]c%d", 'a'+i%topology.Zones, i))
	}
	top, err := fleet.Topology()
	require.NoError(t, err)
	w := &World{Now: time.Unix(1e9, 0), Topology: top, Shards: make([]Shard, shards), Hosts: map[string]bool{}}
	for i := range w.Shards {
		w.Shards[i].Primary = topology.Zone(i % topology.Zones)
	}
	w.lose()
	p := NewPlanner(time.Hour, Rota{}, w.Now)
	plan := func() []Failover {
		return w.Together(func(w World) *Failover { f, _ := p.Next(w, ""); return f })
	}
	settle := func() (rounds int) {
		for due := plan(); len(due) > 0; due, rounds = plan(), rounds+1 {
			busy := map[place]bool{}
			for _, f := range due {
				busy[w.place(f.Shard, w.Shards[f.Shard].Primary)], busy[w.place(f.Shard, f.To)] = true, true
				w.Shards[f.Shard].Primary = f.To
				p.Tried(f, w.Now, true)
			}
			require.Len(t, busy, 2*len(due), "a machine takes part in one at a time")
		}
		return rounds
	}

	top.Policy.Drained[a] = true
	require.Less(t, settle(), 15)
	require.Zero(t, w.primaries()[a])

	top.Policy.Drained[a] = false
	require.Zero(t, settle())
	w.Now = w.Now.Add(maxSettling)
	require.Less(t, settle(), 30)
	led := w.primaries()
	require.LessOrEqual(t, slices.Max(led[:])-slices.Min(led[:]), 2)

	w.Now = w.Now.Add(time.Hour)
	drills := plan()
	require.Len(t, drills, 1)
	require.Equal(t, api.Drill, drills[0].Reason)
}
