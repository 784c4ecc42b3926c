package plan

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/changes/calls"
	"zoneproof/internal/router/plan/confine"
)

// changesTypes are those of the arguments of zoneproof.changes. The last may be left out.
var changesTypes = [...]uint32{pgtype.Int4OID, pgtype.TextOID, pgtype.TextOID}

var errBadShard = &pgconn.PgError{Severity: "ERROR", Code: "22023", Message: "the shard of zoneproof.changes must be an integer"}

var errBadOption = &pgconn.PgError{Severity: "ERROR", Code: "22023", Message: "the third argument of zoneproof.changes can only be '" + calls.Moves + "'"}

// KnowsMoves reports whether Changes has its third argument.
func (p *Plan) KnowsMoves() bool { return len(p.arguments) == len(changesTypes) }

func planChanges(s *Statement, args []*pg.Node) (*Plan, error) {
	values := s.text().AllConstants(args)
	if len(values) != len(args) || len(values) < len(changesTypes)-1 || len(values) > len(changesTypes) || slices.ContainsFunc(values, func(c confine.Constant) bool {
		return c.Origin == confine.FromParam && (c.Index < 0 || c.Index >= len(values))
	}) {
		return nil, misusedRouterFunction("changes")
	}
	// A consumer that uses literals gives a new position at every call.
	forShape := !slices.ContainsFunc(values, func(c confine.Constant) bool { return c.Value != nil })
	return &Plan{Kind: Changes, Tag: "SELECT", arguments: values, placement: placement{forShape: forShape}}, nil
}

// ParamTypes completes the types that a client gave for a statement that the
// router answers itself.
func (p *Plan) ParamTypes(given []uint32) []uint32 {
	types := slices.Clone(given)
	for i, c := range p.arguments {
		if c.Origin == confine.FromParam {
			types = append(types, make([]uint32, max(0, c.Index+1-len(types)))...)
			types[c.Index] = cmp.Or(types[c.Index], changesTypes[i])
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
		case c.Origin == confine.FromPlan:
			values[i] = c.Value
		case c.Origin == confine.FromLiteral:
			values[i] = s.literals[c.Index].Value
		case c.Index < len(params.Values):
			values[i] = params.Values[c.Index]
		default:
			return 0, "", misusedRouterFunction("changes")
		}
	}
	if p.KnowsMoves() && string(values[2]) != calls.Moves {
		return 0, "", errBadOption
	}
	c := p.arguments[0]
	e := encoding{negated: c.Negated}
	if c.Origin == confine.FromParam && len(params.Formats) > 0 {
		e.binary = params.Formats[min(c.Index, len(params.Formats)-1)] != pgtype.TextFormatCode &&
			slices.Contains([]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}, params.OIDs[c.Index])
	}
	number, valid := decodeInteger(values[0], e)
	if !valid {
		return 0, "", errBadShard
	}
	return int(number), string(values[1]), nil
}
