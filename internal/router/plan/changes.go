package plan

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// changesTypes are those of the arguments of zoneproof.changes.
var changesTypes = [...]uint32{pgtype.Int4OID, pgtype.TextOID}

var errBadShard = &pgconn.PgError{Severity: "ERROR", Code: "22023", Message: "the shard of zoneproof.changes must be an integer"}

func planChanges(s *Statement, args []*pg.Node) (*Plan, error) {
	values := s.allConstants(args)
	if len(values) != len(changesTypes) || slices.ContainsFunc(values, func(c constant) bool {
		return c.origin == fromParam && (c.index < 0 || c.index >= len(changesTypes))
	}) {
		return nil, misusedRouterFunction("changes")
	}
	// A consumer that uses literals gives a new position at every call.
	forShape := !slices.ContainsFunc(values, func(c constant) bool { return c.value != nil })
	return &Plan{Kind: Changes, Tag: "SELECT", arguments: values, placement: placement{forShape: forShape}}, nil
}

// ParamTypes completes the types that a client gave for a statement that the
// router answers itself.
func (p *Plan) ParamTypes(given []uint32) []uint32 {
	types := slices.Clone(given)
	for i, c := range p.arguments {
		if c.origin == fromParam {
			types = append(types, make([]uint32, max(0, c.index+1-len(types)))...)
			types[c.index] = cmp.Or(types[c.index], changesTypes[i])
		}
	}
	return types
}

// Stream returns the arguments of Changes. The statement is nil for a prepared
// plan, whose params must match its ParamTypes. A NULL position is empty.
func (p *Plan) Stream(s *Statement, params Params) (shard int, after string, err error) {
	var values [len(changesTypes)][]byte
	for i, c := range p.arguments {
		switch {
		case c.origin == fromPlan:
			values[i] = c.value
		case c.origin == fromLiteral:
			values[i] = s.literals[c.index].value
		case c.index < len(params.Values):
			values[i] = params.Values[c.index]
		default:
			return 0, "", misusedRouterFunction("changes")
		}
	}
	c := p.arguments[0]
	e := encoding{negated: c.negated}
	if c.origin == fromParam && len(params.Formats) > 0 {
		e.binary = params.Formats[min(c.index, len(params.Formats)-1)] != pgtype.TextFormatCode &&
			slices.Contains([]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}, params.OIDs[c.index])
	}
	number, valid := decodeInteger(values[0], e)
	if !valid {
		return 0, "", errBadShard
	}
	return int(number), string(values[1]), nil
}
