package draw

import (
	"fmt"
	"regexp"
	"strconv"

	"zoneproof/internal/router/emulate/sequence"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// These are the defaults that only draw, as the catalog spells them.
var (
	serialDefault   = regexp.MustCompile(`^nextval\('([^']*)'::regclass\)$`)
	identityDefault = regexp.MustCompile(`^zoneproof\.next_identity\(('[^']*'), ('[^']*')\)$`)
)

const identitySQL = "SELECT pg_catalog.pg_get_serial_sequence(coalesce(pg_catalog.pg_partition_root(%s), %[1]s)::pg_catalog.text, %s)"

// Keys returns what a form's Ask would, if that only draws keys, and spares shard 0 a request if it can. Otherwise it returns nil.
// It sets drawn back if they were asked for earlier.
func Keys(s *executor.Env, form *merge.Filled, ask executor.Planned, drawn *wire.Drawn) ([][]byte, error) {
	if form.Keys == 0 {
		return nil, nil
	}
	name, err := sequenceOf(s, form.KeyDefault, ask)
	switch {
	case name == "" || err != nil:
		return nil, err
	case !ask.Plan.Has(effect.UsesHomeSequence): // it is interleaved, so any shard has values
		return s.AskApartOn(s.SessionShard(), ask)
	case ask.Plan.Sequences != nil:
		return nil, nil
	}
	keys, asked, err := s.Co.TakeKeys(sequence.Order{
		Sequence: name, Right: sequence.Right{Role: s.Role().Name, SQL: form.KeyDefault, Catalog: ask.Scope.Catalog.Version}, Count: form.Keys, Since: s.Since,
		Draw: func(count int) ([][]byte, error) {
			q, err := s.Nested.PlanNested(executor.Query{
				SQL:    "SELECT " + form.KeyDefault + " FROM pg_catalog.generate_series(1, $1::pg_catalog.int4)",
				Values: pgmsg.BindValues([][]byte{[]byte(strconv.Itoa(count))}, nil),
			})
			if err != nil {
				return nil, err
			}
			return s.AskApartOn(0, q)
		},
	})
	if keys != nil && drawn != nil {
		drawn.At = asked
	}
	return keys, err
}

// sequenceOf returns the name of the one whose value a default is, or nothing.
func sequenceOf(s *executor.Env, sql string, ask executor.Planned) (string, error) {
	if found := serialDefault.FindStringSubmatch(sql); found != nil {
		return found[1], nil
	}
	if found := identityDefault.FindStringSubmatch(sql); found != nil {
		return s.AskFact(ask.Scope, fmt.Sprintf(identitySQL, found[1], found[2]))
	}
	return "", nil
}
