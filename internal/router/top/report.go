package top

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"time"

	"zoneproof/internal/router/mover"
	"zoneproof/internal/topology"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

const (
	// Format is the version of a Report's JSON.
	Format = 1
	// maxCosts is how many keys, and how many statements, a report lists.
	maxCosts = 20

	// Network is what routers waited for a shard beyond what its nodes account for.
	Network waits.Kind = "network"
	// Other is a node's time outside its measured waits, such as for a core.
	Other waits.Kind = "other"
)

// Parts are the waits that add up to a request's time, in the order that it meets them.
var Parts = []waits.Kind{waits.Failover, Network, waits.Commits, waits.Backend, waits.Turn, waits.Lock, waits.Postgres, waits.Batch, waits.Gate, Other}

// Report is what zoneproof.top() returns. Each list has the worst first.
type Report struct {
	Format     int           `json:"format"`
	Span       time.Duration `json:"span_ns"`
	Shards     []Shard       `json:"shards"`
	Keys       []Cost        `json:"keys"`
	Statements []Cost        `json:"statements"`
	Machines   []Machine     `json:"machines"`
	// Moves are those that are not over, and Isolate those that would spare a hot key's neighbours.
	Moves   []mover.Status `json:"moves,omitempty"`
	Isolate []Isolation    `json:"isolate,omitempty"`
	// Silent names the processes that gave no answer, whose part is missing.
	Silent []string `json:"silent,omitempty"`
}

// Shard covers a shard's primary and replicas.
type Shard struct {
	Shard int `json:"shard"`
	// Machine is the primary's.
	Machine string  `json:"machine,omitempty"`
	Rate    float64 `json:"requests_per_second"`
	// Waiting is how many requests were under way, on average.
	Waiting float64 `json:"waiting"`
	// Mean is the sum of Waits, of which Cause is the longest.
	Mean  time.Duration                `json:"mean_ns"`
	P99   time.Duration                `json:"p99_ns"`
	Waits map[waits.Kind]time.Duration `json:"waits_ns"`
	Cause waits.Kind                   `json:"cause,omitempty"`
}

// Cost is a key, with its requests' whole time on their node, or a statement, with its time in PostgreSQL.
type Cost struct {
	Name string `json:"name"`
	// Shard is the one that spent the most on it.
	Shard   int           `json:"shard"`
	Rate    float64       `json:"requests_per_second"`
	Waiting float64       `json:"waiting"`
	Mean    time.Duration `json:"mean_ns"`
}

// Machine is one that runs nodes or routers.
type Machine struct {
	Name  string  `json:"name"`
	Cores float64 `json:"cores"`
	// Busy is the share of those that was in use, from 0 to 1.
	Busy      float64 `json:"busy"`
	Primaries int     `json:"primaries"`
	Replicas  int     `json:"replicas"`
	Routers   int     `json:"routers"`
	Rate      float64 `json:"requests_per_second"`
}

func (a *answers) report(t *topology.Topology) *Report {
	r := &Report{Format: Format, Span: Span}
	keys, statements, machines := costs{}, costs{}, machines{}
	for i, router := range a.routers {
		if router == nil && t.Retired(i) {
			continue
		}
		if router == nil || len(router.Shards) != len(a.nodes) {
			r.Silent, a.routers[i] = append(r.Silent, topology.RouterName(i)), nil
			continue
		}
		machines.see(t.Routers[i].Machine, t.Routers[i].Address, router.Cores, router.Busy).Routers++
	}
	for i, seats := range a.nodes {
		shard, readings := Shard{Shard: i}, a.routersWaits(i)
		for zone, node := range seats {
			if node == nil {
				r.Silent = append(r.Silent, t.NodeName(i, topology.Zone(zone)))
				continue
			}
			if node.Move != nil {
				r.Moves = append(r.Moves, mover.StatusOf(node.Move))
			}
			readings.Merge(node.Waits)
			keys.add(i, node.Keys)
			statements.add(i, node.Statements)
			seat := t.Shards[i].Seats[zone]
			machine := machines.see(seat.Machine, seat.Address, node.Cores, node.Busy)
			if machine.Rate += perSecond(node.Waits[waits.Request].Count()); node.Primary {
				shard.Machine = machine.Name
				machine.Primaries++
			} else {
				machine.Replicas++
			}
		}
		shard.divide(readings)
		r.Shards = append(r.Shards, shard)
	}
	slices.SortStableFunc(r.Shards, func(a, b Shard) int { return cmp.Compare(b.Mean, a.Mean) })
	r.Keys, r.Statements, r.Machines = keys.ranked(), statements.ranked(), machines.ranked()
	if r.Silent == nil { // or else a shard may only seem quiet
		r.Isolate = isolations(r.Keys, r.Shards, a.joined)
	}
	return r
}

func (a *answers) routersWaits(shard int) waits.Readings {
	readings := waits.Readings{}
	for _, router := range a.routers {
		if router != nil {
			readings.Merge(router.Shards[shard])
		}
	}
	return readings
}

// divide spreads all the time that was spent over the requests that ended. If fewer ended
// than were under way, it spreads it over those, so a stuck shard shows the whole span.
func (s *Shard) divide(r waits.Readings) {
	spent := map[waits.Kind]time.Duration{}
	for _, kind := range Parts {
		spent[kind] = r[kind].Spent()
	}
	spent[waits.Postgres] -= spent[waits.Lock]
	spent[Other] = r[waits.Request].Spent()
	for _, kind := range []waits.Kind{waits.Commits, waits.Backend, waits.Turn, waits.Postgres, waits.Batch, waits.Gate} {
		spent[Other] -= r[kind].Spent()
	}
	spent[Network] = r[waits.Shard].Spent() - r[waits.Request].Spent()

	var total time.Duration
	for _, kind := range Parts {
		total += max(spent[kind], 0)
	}
	ended := max(r[waits.Shard].Count(), r[waits.Request].Count())
	s.Rate, s.Waiting = perSecond(ended), float64(total)/float64(Span)
	s.P99 = max(r[waits.Shard].Quantile(0.99), r[waits.Request].Quantile(0.99))
	s.Waits = map[waits.Kind]time.Duration{}
	for _, kind := range Parts {
		if spent[kind] > 0 {
			s.Waits[kind] = time.Duration(float64(spent[kind]) / max(float64(ended), s.Waiting, 1))
			if s.Mean += s.Waits[kind]; s.Waits[kind] > s.Waits[s.Cause] {
				s.Cause = kind
			}
		}
	}
}

func perSecond(count uint64) float64 { return float64(count) / Span.Seconds() }

type costs map[string]*summed

type summed struct {
	wire.Cost
	shard int
	most  time.Duration
}

func (c costs) add(shard int, costs []wire.Cost) {
	for _, cost := range costs {
		sum := c[cost.Name]
		if sum == nil {
			sum = &summed{Cost: wire.Cost{Name: cost.Name}, shard: shard}
			c[cost.Name] = sum
		}
		if sum.Requests, sum.Spent = sum.Requests+cost.Requests, sum.Spent+cost.Spent; cost.Spent > sum.most {
			sum.shard, sum.most = shard, cost.Spent
		}
	}
}

func (c costs) ranked() []Cost {
	sums := slices.SortedFunc(maps.Values(c), func(a, b *summed) int {
		return cmp.Or(cmp.Compare(b.Spent, a.Spent), cmp.Compare(a.Name, b.Name))
	})
	ranked := []Cost{}
	for _, sum := range sums[:min(len(sums), maxCosts)] {
		ranked = append(ranked, Cost{
			Name: sum.Name, Shard: sum.shard, Rate: perSecond(sum.Requests),
			Waiting: float64(sum.Spent) / float64(Span), Mean: sum.Spent / time.Duration(max(sum.Requests, 1)),
		})
	}
	return ranked
}

type machines map[string]*Machine

// see takes one process's view of its machine, which is known by its address if no host runs it.
func (m machines) see(name, address string, cores, busy float64) *Machine {
	if name == "" {
		name, _, _ = net.SplitHostPort(address) // a topology has only valid ones
	}
	if m[name] == nil {
		m[name] = &Machine{Name: name}
	}
	if cores > 0 && busy/cores >= m[name].Busy {
		m[name].Cores, m[name].Busy = cores, busy/cores
	}
	return m[name]
}

func (m machines) ranked() []Machine {
	ranked := []Machine{}
	for _, machine := range m {
		ranked = append(ranked, *machine)
	}
	slices.SortFunc(ranked, func(a, b Machine) int { return cmp.Or(cmp.Compare(b.Busy, a.Busy), cmp.Compare(a.Name, b.Name)) })
	return ranked
}
