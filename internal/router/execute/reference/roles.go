package reference

import (
	"bytes"
	"encoding/json"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// mayEditAsAnother also counts dynamic SQL, which may call any definer.
func mayEditAsAnother(s *executor.Env, p *plan.Plan) bool {
	return p.Has(effect.EditsAsAnother) || p.HasAny(effect.Dynamic, effect.Declared) &&
		slices.ContainsFunc(s.Catalog().Functions, func(f catalog.Function) bool { return f.Definer != "" })
}

func mayLockAsAnother(s *executor.Env, p *plan.Plan) bool {
	return p.Has(effect.EditsAsAnother) || p.HasAny(effect.Dynamic, effect.Declared) && s.Planner.DefinerMayLockCopies(s.Catalog(), s.Role().Name)
}

// markRoles gives each edit a fourth item, which older shards ignore. It says whether a table's code must be kept from the client's
// rights (rule 18), and null leaves that to the shard. A client that writes a table by name has given its owner those already.
func markRoles(s *executor.Env, p *plan.Plan, edits []byte, crossedOwners bool) ([]byte, error) {
	var rows [][4]any
	if err := json.Unmarshal(edits, &rows); err != nil {
		return nil, err
	}
	asAnother := mayEditAsAnother(s, p)
	for i := range rows {
		switch table, _ := rows[i][0].(string); {
		case asAnother: // even in a table that the client names, a definer may write rows that are hidden from it
			rows[i][3] = true
		case !crossedOwners || p.WritesByName(table):
			rows[i][3] = false
		}
	}
	var marked bytes.Buffer
	encoder := json.NewEncoder(&marked)
	encoder.SetEscapeHTML(false) // which could make them six times as long
	err := encoder.Encode(rows)
	return marked.Bytes(), err
}
