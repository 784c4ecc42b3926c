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

// passesTo returns the relation to which a hook passes an update, if any.
func passesTo(n naming.Names, hook *catalog.Hook) *catalog.Relation {
	if hook.After && hook.On != catalog.Update || hook.On == catalog.Truncate {
		return nil
	}
	return n.Relations[ast.Name{Schema: hook.Relation.Schema, Name: hook.Relation.Name}]
}

// mayCascade reports whether an update may change a column on which a foreign key acts. Assigned is its SET list, if that is known.
func mayCascade(n naming.Names, table *catalog.Relation, assigned []*pg.Node) bool {
	return mayFire(&catalog.Hook{Columns: table.Cascading}, assigned) || slices.ContainsFunc(table.Hooks, func(h catalog.Hook) bool {
		if partition := passesTo(n, &h); partition != nil && !h.After {
			return mayCascade(n, partition, assigned)
		}
		return !h.After && h.Trigger != (catalog.Name{}) && strings.Contains(string(h.On), string(catalog.Update))
	})
}

// cascadesToWhole reports whether a table's foreign keys may pass an update on to such a trigger.
func cascadesToWhole(n naming.Names, table *catalog.Relation, met map[*catalog.Hook]bool) bool {
	for i := range table.Hooks {
		hook := &table.Hooks[i]
		if next := passesTo(n, hook); next != nil && !met[hook] {
			if met[hook] = true; hook.After && firesOnce(next, catalog.Update) || cascadesToWhole(n, next, met) {
				return true
			}
		}
	}
	return false
}
