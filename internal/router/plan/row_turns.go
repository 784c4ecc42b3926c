package plan

import (
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/terse"
)

// Turn is a run of a divided INSERT's rows that belong to one shard. First is the place of its first row.
type Turn struct{ Shard, First int }

// TurnsOf is given each row's shard.
func TurnsOf(rows []int) (turns []Turn) {
	for i, shard := range rows {
		if i == 0 || shard != rows[i-1] {
			turns = append(turns, Turn{shard, i})
		}
	}
	return turns
}

// Logging returns nil unless a divided INSERT fires an AFTER trigger that only logs its rows, and no cascade.
func (p *Plan) Logging() *rewrite.Logging {
	return terse.Choose(p.Has(effect.CascadesToTables), nil, p.placement.division.logging)
}

// HashesQuery returns a query for the hashes of the keys of the source's first rows, so many of them. It is nil for a VALUES list.
func (p *Plan) HashesQuery(sql string, rows int) *Share {
	d := p.placement.division
	if d.listed {
		return nil
	}
	w, columns := newShareWriter(layoutOfInsert(sql), sql), sourceColumns(d.key+1)
	w.add(fmt.Sprintf("SELECT pg_catalog.encode(zoneproof.hash(CAST(%s AS %s)), 'hex') FROM (SELECT * FROM (", columns[d.key], keyCasts[d.keyType]))
	w.copy(w.source, w.clauses)
	w.add(fmt.Sprintf(") AS zoneproof_source OFFSET 0) AS zoneproof_rows (%s) LIMIT %d", strings.Join(columns, ", "), rows))
	w.SQL = w.text.String()
	return &w.Share
}

// beginsTurn returns a condition that must be computed before a row is stored, or nothing.
func (w *shareWriter) beginsTurn(row int) string {
	if i := slices.Index(w.Turns, row); i >= 0 {
		return rewrite.BeginTurn(i)
	}
	return ""
}

// inTurns puts that before a query's condition, which follows the counting of each row.
func (w *shareWriter) inTurns(condition string) string {
	if w.Turns == nil {
		return condition
	}
	var begins strings.Builder
	for turn, first := range w.Turns {
		fmt.Fprintf(&begins, " WHEN %d THEN %s", first+1, rewrite.BeginTurn(turn))
	}
	return fmt.Sprintf("CASE WHEN CASE CAST(pg_catalog.current_setting(%s) AS pg_catalog.int8)%s ELSE true END THEN %s END", rowSetting, &begins, condition)
}
