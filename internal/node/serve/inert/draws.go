package inert

import (
	"context"
	_ "embed"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"
)

//go:embed draws.sql
var drawsSQL string

// fillsDefaults matches each write that can give a column its default.
var fillsDefaults = regexp.MustCompile(`(?i)\b(insert|default)\b`)

// lacksSelect matches the queries that a Judge doesn't know by their first word.
var lacksSelect = regexp.MustCompile(`(?i)^\s*(table|values)\b`)

// Drawing says how the statements of a database can take values from sequences.
type Drawing struct {
	// Sequences says that there is one, and Unbidden that a write may draw even if it asks for no default.
	Sequences, Unbidden bool
}

// LoadDrawing reads the schema, on one of the node's own connections.
func LoadDrawing(ctx context.Context, conn *pgconn.PgConn) (Drawing, error) {
	result := conn.ExecParams(ctx, drawsSQL, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return Drawing{}, fmt.Errorf("look for ways to draw from a sequence: %w", result.Err)
	}
	return Drawing{Sequences: string(result.Rows[0][0]) == "t", Unbidden: string(result.Rows[0][1]) == "t"}, nil
}

// MayDraw is false only of a statement that is sure to take no value from a sequence.
func (j *Judge) MayDraw(sql string, d Drawing) bool {
	if lacksSelect.MatchString(sql) {
		sql = "SELECT " + sql
	}
	if !d.Sequences || j.Tame(sql) {
		return false
	}
	return d.Unbidden || j.hazardsOf(sql)&anywhere != 0 || fillsDefaults.MatchString(sql)
}
