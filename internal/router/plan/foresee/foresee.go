// Package foresee finds the users' code that a lone shard runs, and that several would refuse.
//
// It asks the planner about the plainest use of each table and function, with one key that is not on shard 0.
package foresee

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/builtin"
	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// values has one that each type of key accepts. A use passes if it does with either.
var values = []string{"'1'", "'00000000-0000-0000-0000-000000000001'"}

var (
	errDynamic     = errors.New("it runs dynamic SQL, which may use no sharded table")
	errDrawsAtHome = errors.New("it calls nextval of a sequence that only shard 0 has, since that is the default of no sharded table's column")
)

// use is a statement, for any value.
type use struct {
	name, schema string
	sql          func(value string) string
}

// Refusals has a line for each use that would be refused, with the reason.
func Refusals(c *catalog.Catalog, queries []Stored) (lines []string) {
	away, _ := owners.New([]owners.Holding{{}, {Ranges: []owners.Range{owners.All}}}) // which is whole
	j := judge{plan.New(1 << 20), c, away}
	for _, u := range slices.Concat(usesOfTables(c), usesOfFunctions(c)) {
		if err := j.refusal(u, values[0]); err != nil && j.refusal(u, values[1]) != nil {
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
				err = errors.New(refusal.Message)
			}
			lines = append(lines, fmt.Sprintf("%s: %v", u.name, err))
		}
	}
	if stored := c.StoredCalls; stored != nil {
		for _, name := range slices.Concat(stored.ByWrites, stored.ByValues) {
			if builtin.ClassOf(name) == builtin.OfOneShard {
				lines = append(lines, fmt.Sprintf("a default, a check or a trigger's condition calls %s, which describes one shard", name))
			}
		}
	}
	return slices.Compact(slices.Concat(lines, j.ownClocks(), j.frozenViews(queries)))
}

func usesOfTables(c *catalog.Catalog) (uses []use) {
	for _, r := range c.Relations {
		if r.Kind != catalog.Table && r.Kind != catalog.PartitionedTable || len(r.Hooks) == 0 {
			continue
		}
		table := pgsql.Qualified(r.Schema, r.Name)
		add := func(verb string, sql func(string) string) {
			uses = append(uses, use{fmt.Sprintf("%s %s.%s", verb, r.Schema, r.Name), r.Schema, sql})
		}
		keyed := func(start string) func(string) string {
			return func(value string) string {
				return start + terse.Choose(r.Key == "", "", " WHERE "+pgsql.Identifier(r.Key)+" = "+value)
			}
		}
		var kept []string
		for _, column := range r.Columns {
			if column != r.Key {
				kept = append(kept, fmt.Sprintf("%s = %[1]s", pgsql.Identifier(column)))
			}
		}
		add("SELECT FROM", keyed("SELECT FROM "+table))
		add("DELETE FROM", keyed("DELETE FROM "+table))
		if kept != nil {
			add("UPDATE", keyed("UPDATE "+table+" SET "+strings.Join(kept, ", ")))
		}
		if len(r.Columns) > 0 {
			add("INSERT INTO", func(value string) string { return "INSERT INTO " + table + " VALUES " + listOf(value, len(r.Columns)) })
		}
	}
	return uses
}

// usesOfFunctions leaves those of triggers to their tables.
func usesOfFunctions(c *catalog.Catalog) (uses []use) {
	triggers := map[catalog.Name]bool{}
	for _, r := range c.Relations {
		for _, hook := range r.Hooks {
			triggers[hook.Trigger] = true
		}
	}
	for _, f := range c.Functions {
		if f.Language == "" || f.Aggregate || len(f.Params) == 0 && triggers[catalog.Name{Schema: f.Schema, Name: f.Name}] {
			continue
		}
		uses = append(uses, use{fmt.Sprintf("the function %s.%s", f.Schema, f.Name), f.Schema, func(value string) string {
			var args []string
			for _, p := range f.Params {
				if p.Mode != "t" && (p.Mode != "o" || f.Procedure) {
					args = append(args, terse.Choose(p.Array && p.Mode != "v", "ARRAY["+value+"]", value))
				}
			}
			return terse.Choose(f.Procedure, "CALL ", "SELECT ") + pgsql.Qualified(f.Schema, f.Name) + "(" + strings.Join(args, ", ") + ")"
		}})
	}
	return uses
}

func listOf(value string, count int) string {
	return "(" + strings.Join(slices.Repeat([]string{value}, count), ", ") + ")"
}

type judge struct {
	planner *plan.Planner
	catalog *catalog.Catalog
	owners  *owners.Map
}

// refusal guesses the search path, and takes a longer one if code names a table that the first doesn't reach.
func (j judge) refusal(u use, value string) error {
	p, err := j.plan(u.sql(value), u.schema, "public")
	if err == nil && p.Has(effect.UnknownRelation) {
		p, err = j.plan(u.sql(value), append([]string{u.schema}, j.catalog.Schemas...)...)
	}
	if err != nil {
		return nil //nolint:nilerr // a lone shard refuses it too
	}
	// A router sends these, and the shard refuses them.
	route, err := p.Route(j.owners, plan.Params{})
	switch {
	case p.Has(effect.Dynamic):
		return cmp.Or(err, errDynamic)
	case p.Has(effect.DrawsAtHome) && route.Shard != 0:
		return cmp.Or(err, errDrawsAtHome)
	}
	return err
}

func (j judge) plan(sql string, schemas ...string) (*plan.Plan, error) {
	var path []string
	for _, schema := range schemas {
		if name := pgsql.Identifier(schema); !slices.Contains(path, name) { // or each of its names would have two meanings
			path = append(path, name)
		}
	}
	return j.planner.Prepare(plan.Scope{Catalog: j.catalog, SearchPath: strings.Join(path, ", ")}, sql)
}
