package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// Format is the version of a Cluster's JSON.
	Format         = 1
	inspectTimeout = time.Second
)

// State says how well a shard is.
type State string

// The states of a shard.
const (
	// Whole is a primary with two caught-up replicas.
	Whole State = "whole"
	// Degraded takes writes, but may not survive another failure.
	Degraded State = "degraded"
	// Refusing takes no writes through this router.
	Refusing State = "refusing writes"
)

// Cluster is what zoneproof.status() returns, as one router sees it.
type Cluster struct {
	Format int    `json:"format"`
	Name   string `json:"cluster"`
	// Topology and Catalog are the router's versions of each.
	Topology uint64  `json:"topology"`
	Catalog  uint64  `json:"catalog"`
	Router   Router  `json:"router"`
	Shards   []Shard `json:"shards"`
	// Failovers are the last that the router saw, oldest first. Survey leaves them out.
	Failovers []fleet.Failover `json:"failovers,omitempty"`
}

// Router is the router that answered.
type Router struct {
	Zone   string `json:"zone"`
	CutOff bool   `json:"cut_off"`
	// Buffered counts its requests that wait for a primary.
	Buffered int `json:"buffered"`
}

// Shard is one shard's state.
type Shard struct {
	Shard int       `json:"shard"`
	State State     `json:"state"`
	Epoch wal.Epoch `json:"epoch"`
	// Primary is a zone, or empty.
	Primary string `json:"primary,omitempty"`
	// Why says what keeps the shard from being whole, and Remedy what would end that.
	Why      string               `json:"why,omitempty"`
	Remedy   string               `json:"remedy,omitempty"`
	Buffered int                  `json:"buffered"`
	Seats    [topology.Zones]Seat `json:"seats"`
}

// Seat is a node's report. Its role is wire.Down if the node gave none.
type Seat struct {
	Name    string `json:"name"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	wire.Report
}

// Status asks every node for its report, and returns a Cluster as JSON.
func Status(ctx context.Context, f Fleet, role catalog.Role) (string, error) {
	if err := authorize(f, role); err != nil {
		return "", err
	}
	cluster := Survey(ctx, f)
	cluster.Failovers = f.Failovers()
	encoded, err := json.Marshal(cluster)
	if err != nil {
		return "", failure("XX000", "", "encode the status: %v", err)
	}
	return string(encoded), nil
}

// Survey is Status for a caller that needs no authorization.
func Survey(ctx context.Context, f Fleet) *Cluster {
	t := f.Topology()
	cluster := &Cluster{Format: Format, Name: t.Cluster, Topology: t.Version, Shards: inspectAll(ctx, f, t)}
	if known := f.Catalog(); known != nil {
		cluster.Catalog = known.Version
	}
	cluster.Router = Router{Zone: t.Zones[f.Zone()], CutOff: f.Contact().Err() != nil}
	for i := range cluster.Shards {
		shard, seen := &cluster.Shards[i], f.Shard(i)
		shard.Shard, shard.Epoch, shard.Buffered = i, seen.Epoch, seen.Buffered
		var primary *Seat
		if seen.Led {
			primary = &shard.Seats[seen.Primary]
			shard.Primary = primary.Zone
		}
		shard.judge(primary, seen.Admitting, cluster.Router.CutOff)
		cluster.Router.Buffered += seen.Buffered
	}
	return cluster
}

func inspectAll(ctx context.Context, f Fleet, t *topology.Topology) []Shard {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	shards := make([]Shard, len(t.Shards))
	var asking sync.WaitGroup
	for i := range shards {
		for zone := range topology.Zone(topology.Zones) {
			asking.Go(func() {
				shards[i].Seats[zone] = Seat{
					Name: t.NodeName(i, zone), Zone: t.Zones[zone], Address: t.Shards[i].Seats[zone].Address,
					Report: inspect(ctx, f, i, zone),
				}
			})
		}
	}
	asking.Wait()
	return shards
}

func inspect(ctx context.Context, f Fleet, shard int, zone topology.Zone) wire.Report {
	answer, err := f.Call(ctx, shard, zone, wire.Call{Inspect: &wire.Inspect{}})
	switch {
	case err != nil:
		return wire.Report{Role: wire.Down, Why: "it does not answer this router"}
	case answer.Report == nil:
		return wire.Report{Role: wire.Joining, Why: cmp.Or(answer.Error, "it is starting")}
	}
	return *answer.Report
}

// Lag is the staleness of the shard's stalest replica.
func (s Shard) Lag() (lag time.Duration) {
	for _, seat := range s.Seats {
		lag = max(lag, seat.Staleness)
	}
	return lag
}

// judge sets the shard's State, Why and Remedy from its seats.
func (s *Shard) judge(primary *Seat, admitting, cutOff bool) {
	var reasons, down []string
	switch {
	case primary == nil || primary.Role != wire.Primary:
		s.State, reasons = Refusing, []string{"no primary"}
	case !admitting:
		s.State, reasons = Refusing, []string{"the primary is holding new transactions"}
	default:
		s.State = Degraded
	}
	for i := range s.Seats {
		seat := &s.Seats[i]
		if seat.Role == wire.Down {
			down = append(down, seat.Name)
		}
		if problem := seat.problem(seat == primary); problem != "" {
			reasons = append(reasons, seat.Name+problem)
		}
	}
	if len(reasons) == 0 && primary.Whole {
		s.State = Whole
		return
	}
	s.Why, s.Remedy = cmp.Or(strings.Join(reasons, "; "), "a replica is lagging"), s.remedy(down, cutOff)
}

// problem is what to say after the seat's name, or empty if the seat is well.
func (s *Seat) problem(leads bool) string {
	switch {
	case s.Role == wire.Down:
		return " is down"
	case leads && s.Whole, s.Role == wire.Replica && s.CaughtUp:
		return ""
	case s.Why != "":
		return ": " + s.Why
	case leads:
		return ""
	case s.Role == wire.Primary:
		return fmt.Sprintf(" still claims epoch %d", s.Epoch)
	}
	return " has not caught up"
}

func (s *Shard) remedy(down []string, cutOff bool) string {
	switch {
	case cutOff:
		return "ask a router in another zone, or bring back a second zone"
	case len(down) == 0:
		return "none is needed, unless a node asks for one"
	case s.State == Refusing && len(down) == topology.Zones:
		return "start or reconnect two of " + strings.Join(down, ", ")
	case s.State == Refusing:
		return "start or reconnect " + strings.Join(down, " or ")
	}
	return "start or reconnect " + strings.Join(down, " and ")
}
