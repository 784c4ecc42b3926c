package decide

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"zoneproof/internal/topology"
)

// Pace limits the replacement of seats.
type Pace struct {
	// After is how long a machine must be silent to count as gone. Zero is never.
	After time.Duration
	// Moves is the most that may be under way at once. Zero leaves that to limit.
	Moves int
}

// liveMoves is few, since each takes a good copy from its shard for a while.
const liveMoves = 2

// limit is the most moves that may be under way when one leaves a machine. A silent machine's seats
// are lost already, so its zone may copy as many as it has machines to copy to.
func (p Pace) limit(t *topology.Topology, from topology.Machine, silent bool) int {
	machines := 0
	for _, m := range t.Machines {
		if silent && m.Zone == from.Zone && m.Seats > 0 && !m.Retiring {
			machines++
		}
	}
	return cmp.Or(p.Moves, max(liveMoves, machines))
}

func moving(t *topology.Topology) (moves int) {
	for _, shard := range t.Shards {
		if shard.Move != (topology.Move{}) {
			moves++
		}
	}
	return moves
}

// paced counts the moves that hold up one from a machine. No lost seat waits for a shard that is in trouble, which may last.
func (w World) paced(t *topology.Topology, silent bool) (moves int) {
	for i, shard := range t.Shards {
		if shard.Move != (topology.Move{}) && (!silent || w.Shards[i].feeds(shard.Move.Zone)) {
			moves++
		}
	}
	return moves
}

// EndMoves edits next, a copy of the world's topology, to end the moves whose
// newcomers have caught up, and to drop the retired machines that nothing needs.
func (w World) EndMoves(next *topology.Topology) {
	needed := map[string]bool{}
	for i := range next.Shards {
		if w.Shards[i].Current[next.Shards[i].Move.Zone] {
			next.Shards[i].Move = topology.Move{}
		}
		// A machine outlives its last move by one version, which tells its host to free the disk.
		needed[w.Topology.Shards[i].Move.From] = true
	}
	for _, p := range next.Processes() {
		needed[p.Machine] = needed[p.Machine] || p.Kind != topology.HostKind
	}
	next.Machines = slices.DeleteFunc(next.Machines, func(m topology.Machine) bool { return m.Retiring && !needed[m.Name] })
}

// StartMoves edits next to move seats off machines that are gone or retiring
// (rule 11). It returns what keeps other such seats where they are.
func (w World) StartMoves(next *topology.Topology, silence Silence, pace Pace) (holds []string) {
	down := w.ZonesDown()
	for _, from := range next.Machines {
		since, silent := silence[from.Name]
		// A drain announces maintenance, so the silence that follows is expected.
		expected := from.Drained || next.Policy.Drained[from.Zone]
		gone := silent && !expected && pace.After > 0 && w.Now.Sub(since) >= pace.After
		if down[from.Zone] || (!gone && !from.Retiring) {
			continue
		}
		limit := pace.limit(next, from, silent)
		for _, shard := range next.ShardsOn(from) {
			// A newcomer whose machine is lost too moves on within the same move.
			again := next.Shards[shard].Move != (topology.Move{})
			if !again && w.paced(next, silent) >= limit {
				continue
			}
			if err := w.move(next, shard, from); err != nil {
				holds = append(holds, fmt.Sprintf("seats wait to leave machine %s: %v", from.Name, err))
			}
		}
	}
	return slices.Compact(holds)
}

func (w World) move(next *topology.Topology, index int, from topology.Machine) error {
	if err := w.mayMove(next, index, from); err != nil {
		return err
	}
	to, found := w.roomiest(next, from)
	if !found {
		return fmt.Errorf("no machine in zone %s has room: zoneproof machine add", next.Zones[from.Zone])
	}
	return reseat(next, index, from, to)
}

func (w World) mayMove(next *topology.Topology, index int, from topology.Machine) error {
	move, seen := cmp.Or(next.Shards[index].Move, w.Topology.Shards[index].Move), w.Shards[index]
	if node := next.NodeName(index, from.Zone); w.Keyless[node] {
		return fmt.Errorf("etcd has lost the credentials of %s: zoneproof reissue", node)
	}
	switch stranded := seen.strandedWithout(from.Zone); {
	case stranded && from.Retiring && slices.Contains(w.Abandoned, from.Name):
		return nil
	case stranded:
		return fmt.Errorf("shard %d has no primary: bring the machine back, or give up its disk with zoneproof machine retire", index)
	case move != (topology.Move{}) && move.Zone != from.Zone:
		return fmt.Errorf("shard %d is moving another seat", index)
	case seen.unfoundedWithout(from.Zone):
		return nil
	case !seen.feeds(from.Zone):
		return fmt.Errorf("shard %d needs a primary and a caught-up replica in the other zones", index)
	}
	for zone := range topology.Zone(topology.Zones) {
		if zone != from.Zone && seen.Up[from.Zone] && next.Drained(index, zone) { // which announces that it may be stopped
			return fmt.Errorf("shard %d would have one copy if its drained seat in zone %s were stopped", index, next.Zones[zone])
		}
	}
	return nil
}

func reseat(next *topology.Topology, index int, from, to topology.Machine) error {
	shard := &next.Shards[index]
	address, err := freeAddress(next, to)
	if err != nil {
		return err
	}
	shard.Seats[from.Zone] = topology.Seat{Address: address, Incarnation: shard.Seats[from.Zone].Incarnation + 1, Machine: to.Name}
	if shard.Move == (topology.Move{}) || shard.Move.Zone != from.Zone {
		shard.Move = topology.Move{Zone: from.Zone, From: from.Name}
	}
	return nil
}

// roomiest finds the live machine with the most room for a seat that leaves another.
func (w World) roomiest(t *topology.Topology, from topology.Machine) (best topology.Machine, found bool) {
	most := 0
	for _, m := range t.Machines {
		if !w.takesSeats(m, from.Zone) {
			continue
		}
		if room := m.Seats - len(t.ShardsOn(m)); room > most {
			best, most = m, room
		}
	}
	return best, most > 0
}

func (w World) takesSeats(m topology.Machine, zone topology.Zone) bool {
	return m.Zone == zone && w.Hosts[m.Name] && !m.Drained && !m.Retiring
}

// freeAddress takes the first unused port after that of the machine's host.
func freeAddress(t *topology.Topology, m topology.Machine) (string, error) {
	taken := map[string]bool{}
	for _, p := range t.Processes() {
		taken[p.Address] = true
	}
	_, hostPort, _ := net.SplitHostPort(m.Address) // the topology is valid
	first, err := strconv.Atoi(hostPort)
	for port := first + 1; err == nil && port <= math.MaxUint16; port++ {
		if address := net.JoinHostPort(m.Host(), strconv.Itoa(port)); !taken[address] {
			return address, nil
		}
	}
	return "", fmt.Errorf("machine %s has no free port after %s", m.Name, hostPort)
}
