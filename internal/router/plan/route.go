package plan

import "zoneproof/internal/topology"

// Target says which shards a statement needs.
type Target uint8

// The targets of a route.
const (
	// OneShard is Route.Shard. Unsharded tables, sequences and the system
	// catalogs, whose OIDs differ between shards, are on shard 0.
	OneShard Target = iota
	// AnyShard is for a statement that uses no table.
	AnyShard
	// CurrentShard is for opaque code with no key: the transaction's shard if
	// it has one, else shard 0, which must refuse the statement if it touches
	// a sharded table.
	CurrentShard
	// SomeShards are Route.Shards. Rows are concatenated and counts added.
	SomeShards
	// AllShards is like SomeShards, with every shard.
	AllShards
)

// Route is where one execution of a statement goes.
type Route struct {
	Target Target
	// Shard is set for OneShard. If the plan is Opaque and the route is not
	// Keyed, the shard must refuse the statement if it touches a sharded table.
	Shard int
	// Keyed is set if keys chose the one shard, and Hash is that of the first.
	Keyed bool
	Hash  uint64
	// Shards is set for SomeShards: two or more, in rising order.
	Shards []int
}

// Params are the parameters of a Bind message.
type Params struct {
	// Values has nil for NULL.
	Values [][]byte
	// Formats has none (all text), one (for all), or one for each value.
	Formats []int16
	// OIDs are the types that PostgreSQL described.
	OIDs []uint32
}

// Route places a Query, Call, Lock or Declare; DDL and Maintenance get
// AllShards, and other kinds AnyShard. If the cluster has a single shard, the
// target is always OneShard. Only SomeShards allocates.
func (p *Plan) Route(t *topology.Topology, params Params) (Route, error) {
	return Route{}, nil
}

// Route is [Plan.Route] for the plan that [Planner.Plan] gave this statement.
func (s *Statement) Route(p *Plan, t *topology.Topology) (Route, error) {
	return Route{}, nil
}

type placement struct{}
