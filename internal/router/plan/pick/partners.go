package pick

import (
	"bytes"
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// pairsSQL joins a row with each place at which its version stands in an array. PostgreSQL takes the series of one row for a
// thousand. So however few rows it expects of the table, a hash join looks cheaper than a loop within a loop.
const pairsSQL = `SELECT FROM (SELECT pg_catalog.unnest($%d::pg_catalog.text[]), pg_catalog.unnest($%d::pg_catalog.text[])
		FROM pg_catalog.generate_series(1, (SELECT 1))) AS zoneproof_pairs (zoneproof_version, zoneproof_place)
	WHERE %s OPERATOR(pg_catalog.=) zoneproof_version`

// TryEach has Last meet each row once for each time that the search has found it, as the join would. A BEFORE trigger that skips the
// row with one partner's values then gets the next one's. It reports whether that can matter for the found versions.
// If so, Last takes an array that numbers their places, after so many of Supply's.
func (c *Claim) TryEach(versions [][]byte, supplied int) bool {
	if c.last.GetSelectStmt() != nil || !c.maySkipRows() ||
		len(slices.CompactFunc(slices.SortedFunc(slices.Values(versions), bytes.Compare), bytes.Equal)) == len(versions) {
		return false
	}
	c.placesParam = valuesParam + len(c.found) + supplied
	pairs := c.picker.fragment(pairsSQL, c.params+versionsParam, c.params+c.placesParam, versionOf(rowOf(c.from)))
	(&Change{stmt: c.last}).narrow(pairs.GetWhereClause())
	if update := c.last.GetUpdateStmt(); update != nil {
		update.FromClause = pairs.GetFromClause()
	} else {
		c.last.GetDeleteStmt().UsingClause = pairs.GetFromClause()
	}
	return true
}

// maySkipRows reports whether Last fires a trigger before each row of a table, or of one that it passes to.
func (c *Claim) maySkipRows() bool {
	event, names := terse.Choose(c.last.GetUpdateStmt() != nil, catalog.Update, catalog.Delete), c.picker.names
	tables := slices.Clone(names.Meanings(c.from))
	for i := 0; i < len(tables); i++ {
		if tables[i].Suppresses && event == catalog.Update {
			return true
		}
		for _, h := range tables[i].Hooks {
			switch next := names.Relations[ast.Name{Schema: h.Relation.Schema, Name: h.Relation.Name}]; {
			case h.After || h.PerStatement || !strings.Contains(string(h.On), string(event)):
			case h.Trigger != catalog.Name{}:
				return true
			case next != nil && !slices.Contains(tables, next):
				tables = append(tables, next)
			}
		}
	}
	return false
}
