package naming

import (
	"slices"
	"strings"

	"zoneproof/internal/catalog"
)

const startFunction = "statement_timestamp"

// NamesStart reports whether a text has the name of statement_timestamp, in any case.
func NamesStart(sql string) bool {
	const before = len("statement")
	for i := before; i-before+len(startFunction) <= len(sql); i++ {
		if sql[i] == '_' && strings.EqualFold(sql[i-before:][:len(startFunction)], startFunction) {
			return true
		}
	}
	return false
}

// storesStart reports whether any code or stored expression may call that function.
func storesStart(c *catalog.Catalog) bool {
	if c.StoredCalls == nil || slices.Contains(c.StoredCalls.ByWrites, startFunction) || slices.Contains(c.StoredCalls.ByValues, startFunction) {
		return true
	}
	return slices.ContainsFunc(c.Functions, func(f catalog.Function) bool { return NamesStart(f.Body) }) ||
		slices.ContainsFunc(c.Relations, func(r catalog.Relation) bool {
			return NamesStart(r.Definition) || slices.ContainsFunc(r.Hooks, func(hook catalog.Hook) bool { return NamesStart(hook.SQL) })
		})
}
