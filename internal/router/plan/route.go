package plan

import (
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// Target says which shards a statement needs.
type Target uint8

// The targets of a route.
const (
	// OneShard is Route.Shard. Unsharded tables, sequences and the system
	// catalogs, whose OIDs differ between shards, are on shard 0.
	OneShard Target = iota
	// AnyShard is for a statement that uses no table.
	AnyShard
	// CurrentShard is for users' code with no key: the transaction's shard if
	// it has one, else shard 0.
	CurrentShard
	// SomeShards are Route.Shards. Rows are concatenated and counts added.
	SomeShards
	// AllShards is like SomeShards, with every shard.
	AllShards
)

// Route is where one execution of a statement goes.
type Route struct {
	Target Target
	// Shard is set for OneShard.
	Shard int
	// Keyed is set if keys chose the one shard, and Hash is that of the first.
	Keyed bool
	Hash  uint64
	// Shards is set for SomeShards: two or more, in rising order.
	Shards []int
	// Rows has the shard of each row of a VALUES list that is Divided.
	Rows []int
	// Footprint has the rows that it may use. It is set even if there is no route.
	Footprint footprint.Footprint
	// Basis is what it takes for granted of who owns those. It is set even then too.
	Basis owners.Basis
	// Listed says that it changes only the keys with these Hashes, which are too many
	// for its Footprint. Those of a COPY are in its data instead.
	Listed bool
	Hashes []uint64
	// Lookup may be set for AllShards. Only the shards that have a row with one of these values matter.
	// AsyncLookup says that their index is asynchronous.
	Lookup      []wire.Value
	AsyncLookup bool
	// Stores may be set for OneShard. The statement is likely to need entries for these values.
	Stores []wire.Value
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
// target is always OneShard. Only several keys and global indexes allocate.
func (p *Plan) Route(m *owners.Map, params Params) (Route, error) {
	return p.route(keySet{owners: m, params: params})
}

// Route is [Plan.Route] for the plan that [Planner.Plan] gave this statement.
func (s *Statement) Route(p *Plan, m *owners.Map) (Route, error) {
	return p.route(keySet{owners: m, literals: s.literals})
}

// NamesKeys reports whether its text or its code does. Those of a COPY's rows don't count.
func (p *Plan) NamesKeys() bool { return len(p.placement.groups) > 0 }

// placement is what the analysis of a statement leaves for routing.
type placement struct {
	everywhere bool
	// groups hold the keys of all the sharded rows that it uses, unless
	// refusal says why one shard won't do.
	groups  []keyGroup
	refusal error
	// scatters is set if the results of several shards add up to its own. Then
	// only the shards of scatterKeys have any, or all if that is empty.
	scatters    bool
	scatterKeys []keyGroup
	// lookup and stores give a Route those fields.
	lookup, stores []indexGroup
	// forShape is set if the plan holds for any values of the literals.
	forShape bool
	tables   footprint.Tables
	// snapshotTables and writtenTables are some of those.
	snapshotTables, writtenTables footprint.Tables
	// ownTables is for LocksOwnTables, and rewrites for Rewrites.
	ownTables, rewrites bool
	// rebuilds is for Rebuilds.
	rebuilds string
	reindex  *Reindex
	// logged is for Logged, and fromQuery for FromQuery.
	logged    string
	fromQuery *FromQuery
	// reindexes is for ReindexesConcurrently.
	reindexes bool
	// changesSettings is for ChangesStoredSettings.
	changesSettings bool
	// revives is for Revives, and needsIndex for BeyondFirstShard.
	revives    string
	needsIndex bool
	foresight  Foresight

	sourcing   Sourcing
	copy       *Copy
	division   *division
	concurrent *Concurrent
}

// keyGroup is constants that are compared with, or stored in, a key.
type keyGroup struct {
	keyType catalog.KeyType
	values  []confine.Constant
}

func (place *placement) constants(yield func(*confine.Constant) bool) {
	groups := slices.Clip(place.groups)
	for _, group := range slices.Concat(place.lookup, place.stores) {
		groups = append(groups, group.keyGroup)
	}
	for _, group := range groups {
		for i := range group.values {
			if !yield(&group.values[i]) {
				return
			}
		}
	}
}

func (p *Plan) route(empty keySet) (Route, error) {
	place := &p.placement
	if place.copy != nil && place.copy.From {
		route, err := p.routeCopyFrom(empty)
		route.Footprint = footprint.Footprint{Keys: footprint.Everything.Keys, Tables: place.tables}
		route.Listed = place.copy.Table != nil && empty.owners.Shards() > 1 && !p.Effects.Meets(effect.BeyondKeys)
		if place.copy.Table != nil || p.Has(effect.Sharded) {
			route.Basis.Rows = owners.EveryRow
		}
		p.completeBasis(&route.Basis, &empty)
		return route, err
	}
	keys, refusal := empty, place.refusal
	if refusal == nil {
		refusal = p.collect(&keys)
	}
	route, err := p.routeCollected(empty, keys, refusal)
	if err != nil && p.Has(effect.GivesOwnNumber) {
		err = ErrOwnNumber
	}
	if err != nil && p.usesAnyKey(&keys, refusal) {
		route.Basis = keyless
	} else if err != nil {
		route.Basis.Rows = keys.named
	}
	p.completeBasis(&route.Basis, &keys)
	if route.Footprint = p.footprint(&keys, refusal); route.Target == OneShard && p.Has(effect.Writes) {
		route.Stores, _ = valuesOf(empty, place.stores)
	}
	if p.Has(effect.Writes) && keys.rows.EveryKey() && !p.usesAnyKey(&keys, refusal) && !p.Has(effect.Unsharded) {
		empty.hashes = []uint64{}
		route.Listed = empty.addGroups(place.groups)
		route.Hashes = empty.hashes
	}
	return route, err
}

var keyless = owners.Basis{Rows: owners.EveryRow, Keyless: true}

// completeBasis adds the map, and the rows that a statement may change besides those that chose its shards.
func (p *Plan) completeBasis(basis *owners.Basis, keys *keySet) {
	basis.Map = keys.owners
	if p.Kind == DDL || keys.padded && p.MayWrite() || p.HasAny(effect.AnyKey, effect.WritesCopies) {
		basis.Use |= owners.Whichever
	}
}

func (p *Plan) routeCollected(empty, keys keySet, refusal error) (Route, error) {
	place := &p.placement
	switch {
	case empty.owners.Shards() == 1:
		return Route{Keyed: keys.found, Hash: keys.hash, Basis: owners.Basis{Rows: owners.EveryRow}}, nil
	case place.everywhere && refusal == nil:
		return Route{Target: AllShards}, nil
	case refusal == nil:
		return p.routeTo(&keys), nil
	case p.Divided():
		return p.routeDivided(empty, refusal)
	case place.copy != nil && place.copy.Query != nil:
		return Route{Target: AllShards}, nil
	case !place.scatters:
		return Route{}, refusal
	case place.copy != nil && place.copy.pinned && place.copy.shard >= 0 && place.copy.shard < empty.owners.Shards():
		return Route{Shard: place.copy.shard}, nil
	}
	if keys = empty; len(place.scatterKeys) == 0 || !keys.addGroups(place.scatterKeys) {
		return p.routeAll(empty), nil
	}
	return p.routeTo(&keys), nil
}

// collect reads the keys, and says why one shard won't do.
func (p *Plan) collect(keys *keySet) error {
	switch {
	case !keys.addGroups(p.placement.groups):
		return errUnreadableKey
	case len(keys.others) > 0:
		return errKeysApart
	case p.Has(effect.NeedsHome) && keys.shard != 0:
		return errKeyAwayFromHome
	}
	return nil
}

func (p *Plan) routeTo(keys *keySet) Route {
	switch {
	case len(keys.others) > 0:
		shards := append(keys.others, keys.shard) //nolint:gocritic // keys is not used again
		slices.Sort(shards)
		return Route{Target: SomeShards, Shards: shards, Basis: owners.Basis{Rows: keys.named}}
	case keys.found:
		return Route{Shard: keys.shard, Keyed: true, Hash: keys.hash, Basis: owners.Basis{Rows: keys.named}}
	case p.HasAny(effect.NeedsHome, effect.PrefersHome):
		return Route{}
	case p.HasAny(effect.Opaque, effect.NamesTransaction):
		return Route{Target: CurrentShard}
	}
	return Route{Target: AnyShard}
}
