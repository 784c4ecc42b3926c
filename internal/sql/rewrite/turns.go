package rewrite

import (
	"fmt"
	"strings"

	"zoneproof/internal/sql/ast"
)

// This takes the place of pauseQuery, and stores a turn whenever the statement reads one. Each has a trigger that pauses.
const turnsQuery = "zoneproof_pause AS (INSERT INTO zoneproof.turns SELECT n, n OPERATOR(pg_catalog.<) %[1]d, %[2]s, zoneproof.rows_changed(%[2]s), %[3]s, %[4]s " +
	"FROM pg_catalog.generate_series(0, %[1]d) AS n RETURNING true)"

// Logging describes an insert into Table whose only AFTER trigger stores a row in Log, and draws its column Serial from Sequence.
type Logging struct {
	Table, Log, Sequence ast.Name
	Serial               string
	// Upserts is for DO UPDATE. Inserts and Updates say for which of the statement's rows the trigger fires.
	Upserts, Inserts, Updates bool
}

// SafetyQuery returns a query that is true if no constraint or trigger that routers don't know of could wait during a turn.
func (g *Logging) SafetyQuery() string {
	return fmt.Sprintf("SELECT zoneproof.turns_are_safe(%s, %t, %s, %s)", literal(g.Table.Quoted()), g.Upserts, literal(g.Log.Quoted()), literal(g.Serial))
}

// PauseTurns has such an INSERT wait once its rows are stored, then lock the log and its sequence, and then wait so many
// times among its AFTER triggers: before those of each row that follows a BeginTurn.
func (g *Logging) PauseTurns(sql string, turns int) *Pausing {
	logged := fmt.Sprintf("%s, %t, %t", literal(g.Table.Quoted()), g.Inserts, g.Updates)
	return withQuery(sql, fmt.Sprintf(turnsQuery, turns, logged, literal(g.Log.Quoted()), literal(g.Sequence.Quoted())))
}

// BeginTurn is a condition that is true, for such a statement. Its turns count from zero.
func BeginTurn(turn int) string {
	return fmt.Sprintf("(SELECT true FROM zoneproof_pause OFFSET %d LIMIT 1)", turn+1)
}

// literal means the same whatever standard_conforming_strings is.
func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, "'", "''").Replace(text) + "'"
}
