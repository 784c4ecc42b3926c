package txn

import (
	"encoding/binary"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/pgmsg"
)

// FirstUserOID is where the OIDs begin that differ between shards.
const FirstUserOID = 16384

const userTypesSQL = `SELECT oid, typnamespace::pg_catalog.regnamespace, typname, typcategory, typbasetype FROM pg_catalog.pg_type
	WHERE oid OPERATOR(pg_catalog.>=) 16384`

// typeMap pairs the OIDs that users' types have on different shards. Clients see
// only those of shard 0, whose system catalogs they read. A pair stays true for
// as long as the type exists, so the map is loaded only when an OID is missing.
type typeMap struct {
	mu sync.RWMutex
	// pairs has the OIDs on one shard of the types on another.
	pairs map[direction]map[uint32]uint32
	// layouts has those of shard 0's types.
	layouts map[uint32]layout
}

func (t *typeMap) layout(oid uint32) layout {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.layouts[oid]
}

type direction struct{ from, to int }

func (t *typeMap) find(way direction, oid uint32) (uint32, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	paired, ok := t.pairs[way][oid]
	return paired, ok
}

func (t *typeMap) store(way direction, from, to map[[2]string]uint32) {
	pairs := make(map[uint32]uint32, len(from))
	for name, oid := range from {
		if paired, ok := to[name]; ok {
			pairs[oid] = paired
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pairs == nil {
		t.pairs = map[direction]map[uint32]uint32{}
	}
	t.pairs[way] = pairs
}

// pairType returns the OID that a type has on another shard, or zero if there is none.
func (co *Coordinator) pairType(way direction, oid uint32) (uint32, error) {
	if oid < FirstUserOID || way.from == way.to {
		return oid, nil
	}
	if paired, ok := co.types.find(way, oid); ok {
		return paired, nil
	}
	from, err := co.userTypes(way.from)
	if err != nil {
		return 0, err
	}
	to, err := co.userTypes(way.to)
	if err != nil {
		return 0, err
	}
	co.types.store(way, from, to)
	paired, _ := co.types.find(way, oid)
	return paired, nil
}

func (co *Coordinator) userTypes(shard int) (map[[2]string]uint32, error) {
	output, err := co.query(co.outsider(shard), userTypesSQL)
	types, layouts := map[[2]string]uint32{}, map[uint32]layout{}
	for _, row := range output.Rows() {
		oid, category := parseOID(row[0]), string(row[3])
		types[[2]string{string(row[1]), string(row[2])}] = oid
		layouts[oid] = layout{array: category == "A", composite: category == "C", base: parseOID(row[4])}
	}
	if shard == 0 && err == nil {
		co.types.mu.Lock()
		defer co.types.mu.Unlock()
		co.types.layouts = layouts
	}
	return types, err
}

func parseOID(text []byte) uint32 {
	oid, _ := strconv.ParseUint(string(text), 10, 32) // PostgreSQL printed it
	return uint32(oid)
}

// typesFor returns the parameter types that a client gave as a shard knows them.
// The shard infers one that it has no pair for.
func (co *Coordinator) typesFor(shard int, types []uint32) (_ []uint32, err error) {
	if shard == 0 || !slices.ContainsFunc(types, func(oid uint32) bool { return oid >= FirstUserOID }) {
		return types, nil
	}
	paired := make([]uint32, len(types))
	for i, oid := range types {
		if paired[i], err = co.pairType(direction{0, shard}, oid); err != nil {
			return nil, err
		}
	}
	return paired, nil
}

// translate changes a shard's OIDs in a description to those of shard 0. A
// column's table becomes zero, which means that it isn't known.
func (co *Coordinator) translate(shard int, m pgmsg.Message) {
	if shard == 0 {
		return
	}
	switch m.Kind() {
	case pgmsg.RowDescription:
		for _, c := range pgmsg.Columns(m) {
			clear(c.Origin())
			co.translateType(shard, c.TypeOID())
		}
	case pgmsg.ParameterDescription:
		f := pgmsg.Fields{Rest: m.Body()}
		for oid := range slices.Chunk(f.Bytes(4*f.Count()), 4) {
			co.translateType(shard, oid)
		}
	}
}

// translateType can't fail, since the statement may have committed already.
// While shard 0 can't be asked, the type is described as unknown.
func (co *Coordinator) translateType(shard int, oid []byte) {
	paired, err := co.pairType(direction{shard, 0}, binary.BigEndian.Uint32(oid))
	if err != nil || paired == 0 {
		paired = pgtype.UnknownOID
	}
	binary.BigEndian.PutUint32(oid, paired)
}
