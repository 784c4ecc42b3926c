package usertype

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/pgmsg"
)

// FirstUserOID is where the OIDs begin that differ between shards.
const FirstUserOID = 16384

// TypesSQL lists users' types.
const TypesSQL = `SELECT oid, typnamespace::pg_catalog.regnamespace, typname, typcategory, typbasetype, typelem,
	(SELECT rngsubtype FROM pg_catalog.pg_range WHERE rngtypid OPERATOR(pg_catalog.=) types.oid),
	CASE WHEN typtype OPERATOR(pg_catalog.=) 'm' THEN (SELECT rngtypid FROM pg_catalog.pg_range WHERE rngmultitypid OPERATOR(pg_catalog.=) types.oid) END
	FROM (SELECT xmin AS author, * FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.>=) 16384) AS types`

// typeList has a shard's types: their OIDs by schema and name, and their layouts.
type typeList struct {
	oids    map[[2]string]uint32
	layouts map[uint32]layout
}

func readTypes(output pgmsg.Answers) typeList {
	list := typeList{map[[2]string]uint32{}, map[uint32]layout{}}
	for _, row := range output.Rows() {
		oid, category := parseOID(row[0]), string(row[3])
		list.oids[[2]string{string(row[1]), string(row[2])}] = oid
		list.layouts[oid] = layout{
			array: category == "A", composite: category == "C",
			base: parseOID(row[4]), element: parseOID(row[5]), bound: parseOID(row[6]), member: parseOID(row[7]),
		}
	}
	return list
}

func (from typeList) pairs(to typeList) map[uint32]uint32 {
	pairs := make(map[uint32]uint32, len(from.oids))
	for name, oid := range from.oids {
		if paired, ok := to.oids[name]; ok {
			pairs[oid] = paired
		}
	}
	return pairs
}

// Map pairs the OIDs that users' types have on different shards. Clients see
// only those of shard 0, whose system catalogs they read. A pair stays true for
// as long as the type exists, so the map is loaded only when an OID is missing.
type Map struct {
	mu sync.RWMutex
	// pairs has the OIDs on one shard of the types on another.
	pairs map[direction]map[uint32]uint32
	// layouts has those of shard 0's types.
	layouts map[uint32]layout
}

func (t *Map) layout(oid uint32) layout {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.layouts[oid]
}

type direction struct{ from, to int }

func (t *Map) find(way direction, oid uint32) (uint32, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	paired, ok := t.pairs[way][oid]
	return paired, ok
}

func (t *Map) store(way direction, from, to typeList) {
	pairs := from.pairs(to)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pairs == nil {
		t.pairs = map[direction]map[uint32]uint32{}
	}
	if t.pairs[way], t.layouts = pairs, to.layouts; way.from == 0 {
		t.layouts = from.layouts
	}
}

// Own pairs the types that the transaction has defined, which no other backend sees. A rollback to a savepoint
// may bring one back, so none is forgotten until the transaction has no DDL.
type Own struct {
	pairs   map[direction]map[uint32]uint32
	layouts map[uint32]layout
}

// Define follows DDL that some shards have run. It takes their answers to a form of TypesSQL. Anew says that it is the transaction's first.
func (own *Own) Define(shards []int, answers []pgmsg.Answers, anew bool) {
	first := readTypes(answers[slices.Index(shards, 0)])
	if anew || own.pairs == nil {
		*own = Own{map[direction]map[uint32]uint32{}, map[uint32]layout{}}
	}
	maps.Copy(own.layouts, first.layouts)
	add := func(way direction, pairs map[uint32]uint32) {
		maps.Copy(pairs, own.pairs[way])
		own.pairs[way] = pairs
	}
	for i, shard := range shards {
		other := readTypes(answers[i])
		add(direction{0, shard}, first.pairs(other))
		add(direction{shard, 0}, other.pairs(first))
	}
}

// Host is the transaction, as a Translator uses it.
type Host interface {
	// QueryOutside runs SQL on a shard, outside the transaction.
	QueryOutside(shard int, sql string) (pgmsg.Answers, error)
	// OwnTypes is empty unless the transaction has run DDL.
	OwnTypes() Own
}

// Translator gives one session shard 0's OIDs.
type Translator struct {
	host  Host
	types *Map
}

// NewTranslator returns one that shares a router's Map.
func NewTranslator(host Host, types *Map) Translator { return Translator{host, types} }

// pairType returns the OID that a type has on another shard, or zero if there is none.
func (tr *Translator) pairType(way direction, oid uint32) (uint32, error) {
	if oid < FirstUserOID || way.from == way.to {
		return oid, nil
	}
	if paired, ok := tr.host.OwnTypes().pairs[way][oid]; ok {
		return paired, nil
	}
	if paired, ok := tr.types.find(way, oid); ok {
		return paired, nil
	}
	from, err := tr.host.QueryOutside(way.from, TypesSQL)
	if err != nil {
		return 0, err
	}
	to, err := tr.host.QueryOutside(way.to, TypesSQL)
	if err != nil {
		return 0, err
	}
	tr.types.store(way, readTypes(from), readTypes(to))
	paired, _ := tr.types.find(way, oid)
	return paired, nil
}

func parseOID(text []byte) uint32 {
	oid, _ := strconv.ParseUint(string(text), 10, 32) // PostgreSQL printed it
	return uint32(oid)
}

// TypesFor returns the parameter types that a client gave as a shard knows them.
func (tr *Translator) TypesFor(shard int, types []uint32) (_ []uint32, err error) {
	if shard == 0 || !slices.ContainsFunc(types, func(oid uint32) bool { return oid >= FirstUserOID }) {
		return types, nil
	}
	paired := make([]uint32, len(types))
	for i, oid := range types {
		if paired[i], err = tr.pairType(direction{0, shard}, oid); err != nil {
			return nil, err
		}
		if paired[i] == 0 && oid != 0 { // the shard would infer another, and read the value as that
			return nil, pgmsg.NewError("42704", "type with OID %d does not exist", oid)
		}
	}
	return paired, nil
}

// TranslateDescription changes a shard's OIDs in a description to those of shard 0. A
// column's table becomes zero, which means that it isn't known.
func (tr *Translator) TranslateDescription(shard int, m pgmsg.Message) error {
	if shard == 0 {
		return nil
	}
	switch m.Kind() {
	case pgmsg.RowDescription:
		for _, c := range pgmsg.Columns(m) {
			clear(c.Origin())
			if err := tr.translateType(shard, c.TypeOID()); err != nil {
				return err
			}
		}
	case pgmsg.ParameterDescription:
		f := pgmsg.Fields{Rest: m.Body()}
		for oid := range slices.Chunk(f.Bytes(4*f.Count()), 4) {
			if err := tr.translateType(shard, oid); err != nil {
				return err
			}
		}
	}
	return nil
}

// translateType describes as unknown a type that has just been dropped.
func (tr *Translator) translateType(shard int, oid []byte) error {
	paired, err := tr.pairType(direction{shard, 0}, binary.BigEndian.Uint32(oid))
	binary.BigEndian.PutUint32(oid, cmp.Or(paired, pgtype.UnknownOID))
	return err
}
