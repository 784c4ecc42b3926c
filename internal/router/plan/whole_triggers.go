package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
)

// isWhole reports whether a hook is a trigger that is for a whole statement, or sees all its rows. Each shard would fire it for its own.
func isWhole(hook *catalog.Hook) bool {
	return hook.PerStatement || hook.Trigger != (catalog.Name{}) && len(hook.Rows) > 0
}

// firesOnce reports whether a table has such a trigger.
func firesOnce(table *catalog.Relation, events catalog.Events) bool {
	return slices.ContainsFunc(table.Hooks, func(h catalog.Hook) bool { return isWhole(&h) && strings.ContainsAny(string(h.On), string(events)) })
}

// cascadesToWhole reports whether an update may reach one by foreign keys. Assigned is its SET list, if that is known.
func cascadesToWhole(n naming.Names, table *catalog.Relation, assigned []*pg.Node, met map[*catalog.Hook]bool) bool {
	changesKeys := mayFire(&catalog.Hook{Columns: table.Cascading}, assigned) || slices.ContainsFunc(table.Hooks, func(h catalog.Hook) bool {
		return !h.After && h.SQL == "" && h.Spans == "" && strings.Contains(string(h.On), string(catalog.Update)) // a BEFORE trigger, or a partition's
	})
	for i := range table.Hooks {
		hook := &table.Hooks[i]
		next := n.Relations[ast.Name{Schema: hook.Relation.Schema, Name: hook.Relation.Name}]
		cascades, isPartition := hook.After && hook.On == catalog.Update, !hook.After && hook.On != catalog.Truncate
		if next == nil || met[hook] || !changesKeys || !cascades && !isPartition {
			continue
		}
		if met[hook] = true; cascades && firesOnce(next, catalog.Update) || cascadesToWhole(n, next, nil, met) {
			return true
		}
	}
	return false
}
