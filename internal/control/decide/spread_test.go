package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/topology"
)

// spread takes one step, in which the moves under way end.
func (w *World) spread(t require.TestingT) Spreading {
	next := w.Topology.Next()
	w.EndMoves(next)
	step := w.Spread(next, Pace{})
	require.NoError(t, next.Validate())
	require.NoError(t, next.Succeeds(w.Topology))
	w.Topology = next
	return step
}

func (w *World) seatsOn(machine string) int {
	return len(w.Topology.ShardsOn(*w.Topology.Machine(machine)))
}

func TestSpreadingEndsEvenAndMovesNoSeatTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := rapid.IntRange(1, 12).Draw(t, "shards")
		w := newWorld(t, shards)
		for i := range w.Topology.Machines {
			w.Topology.Machines[i].Seats = rapid.IntRange(0, 8).Draw(t, "room")
		}
		first := w.Topology
		for steps := 0; ; steps++ {
			require.Less(t, steps, 12*shards)
			before := w.Topology
			step := w.spread(t)
			require.Empty(t, step.Hold)
			require.LessOrEqual(t, len(w.moving()), liveMoves)
			for _, i := range w.moving() {
				require.NotEqual(t, w.Shards[i].Primary, w.Topology.Shards[i].Move.Zone, "a primary moved")
				require.Zero(t, before.Shards[i].Move, "a move followed another at once")
			}
			if step.First != nil {
				w.Shards[step.First.Shard].Primary = step.First.To
			}
			if step.Even {
				break
			}
		}
		w.requireEven(t, first)
	})
}

func (w *World) requireEven(t require.TestingT, first *topology.Topology) {
	for _, m := range w.Topology.Machines {
		require.LessOrEqual(t, w.seatsOn(m.Name), max(m.Seats, len(first.ShardsOn(m))))
		for _, other := range w.Topology.Machines {
			if other.Zone == m.Zone && w.seatsOn(other.Name) < other.Seats {
				require.LessOrEqual(t, w.seatsOn(m.Name)*other.Seats, (w.seatsOn(other.Name)+1)*m.Seats, "%s is fuller than %s", m.Name, other.Name)
			}
		}
	}
	for _, shard := range w.Topology.Shards {
		for _, seat := range shard.Seats {
			require.LessOrEqual(t, seat.Incarnation, uint32(2))
		}
	}
}

func TestSpreadingWaits(t *testing.T) {
	for hold, prepare := range map[string]func(*World){
		"during a pause":          func(w *World) { w.Topology.Policy.Paused = true },
		"until zone a returns":    func(w *World) { w.lose("a1", "a2", "a3") },
		"no shard there is whole": func(w *World) { w.lose("a1", "b2") },
	} {
		w := newWorld(t, 6)
		prepare(w)
		step := w.spread(t)
		require.Contains(t, step.Hold, hold)
		require.False(t, step.Even, hold)
		require.Empty(t, w.moving(), hold)
	}
}

func TestALostZonesSeatsAreCopiedToAllItsNewMachinesAtOnce(t *testing.T) {
	w := newWorld(t, 12)
	for _, name := range []string{"a4", "a5", "a6", "a7"} {
		w.Topology.Machines = append(w.Topology.Machines, topology.Machine{Name: name, Zone: a, Address: name + ":7399", Seats: 6})
	}
	w.Topology.Machine("a1").Retiring, w.Topology.Machine("a2").Retiring = true, true
	started := func() (machines map[string]int) {
		next, machines := w.Topology.Next(), map[string]int{}
		w.StartMoves(next, Silence{}.After(*w), Pace{})
		for _, shard := range next.Shards {
			if shard.Move != (topology.Move{}) {
				machines[shard.Seats[a].Machine]++
			}
		}
		return machines
	}
	w.lose()
	require.Len(t, started(), liveMoves, "while the old machines still answer")
	w.lose("a1", "a2")
	require.Equal(t, map[string]int{"a3": 1, "a4": 1, "a5": 1, "a6": 1, "a7": 1}, started())
}

// The margin is checked against what StartMoves does.
func TestAZoneWithAMarginReplacesAnyMachinesSeats(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := rapid.IntRange(1, 8).Draw(t, "shards")
		rooms := rapid.SliceOfN(rapid.IntRange(0, 8), 3, 3).Draw(t, "rooms")
		var margin, stranded int
		for _, lost := range []string{"a1", "a2", "a3"} {
			w, silence := newWorld(t, shards), Silence{}
			for i, name := range []string{"a1", "a2", "a3"} {
				w.Topology.Machine(name).Seats = rooms[i]
			}
			margin = w.Topology.Margin(a, func(string) bool { return false })
			for range shards + 1 {
				w.lose(lost)
				w.after(t, pace.After, &silence)
			}
			stranded = max(stranded, w.seatsOn(lost))
		}
		require.Equal(t, max(-margin, 0), stranded)
	})
}
