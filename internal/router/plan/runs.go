package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/footprint"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// Runs describes a divided INSERT whose triggers show the order in which they fire. They fire in the order of the rows
// if each run of rows for one shard is a statement of its own. Nothing but a foreign key could tell that from one statement.
type Runs struct {
	// Table is its name, as the statement has it.
	Table   string
	written []uint32
}

// Runs returns nil unless a statement that is Divided is such a one.
func (p *Plan) Runs() *Runs { return p.placement.division.runs }

// Writes reports whether the statement or its code may write a table.
func (r *Runs) Writes(schema, name string) bool {
	return slices.Contains(r.written, footprint.TableMark(schema, name))
}

// runsOf leaves out code that could miss the later rows, and an upsert, which must not change one row twice.
func (a *analysis) runsOf(stmt *pg.InsertStmt, d *division) *Runs {
	if !d.listed || !a.Has(effect.TriggersShowOrder) || len(stmt.GetOnConflictClause().GetTargetList()) > 0 ||
		a.HasAny(effect.ReadsTables, effect.SharesSnapshot, effect.Declared, effect.Obliges, effect.SetsConstraints) {
		return nil
	}
	return &Runs{Table: ast.Spelled(stmt.GetRelation()), written: a.WrittenTables}
}
