package inert

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/builtin"
	"zoneproof/internal/sql/timeword"
)

//go:embed code.sql
var codeSQL string

// Code says what the plans of a database's functions may depend on. A backend keeps those
// plans through any reset, with their literals already read.
type Code struct {
	// Exists is set if users have written a function at all.
	Exists bool
	// Folded is set if one is IMMUTABLE, so that a plan may hold what it read from any setting.
	Folded bool
	// Timed is set if one has a literal such as 'today'.
	Timed bool
	// ByPath is set if the type of a variable in one depends on search_path.
	ByPath bool
	// SetsPath is set if, besides, one may call another under a search_path that chooses such a type.
	SetsPath bool
	// Sets is set if one may call another under a setting of its own, which no client has.
	Sets bool
	// Declared is set if one has zoneproof.keeps_to_shard, so that no router announces its dynamic SQL.
	Declared bool
	// Recalls is set if one may call currval or lastval.
	Recalls bool
}

// LoadCode reads the functions, on one of the node's own connections.
func LoadCode(ctx context.Context, conn *pgconn.PgConn) (Code, error) {
	result := conn.ExecParams(ctx, codeSQL, [][]byte{[]byte(strings.Join(builtin.ExtensionSetters, "|"))}, nil, nil, nil).Read()
	if result.Err != nil {
		return Code{}, fmt.Errorf("read what functions depend on: %w", result.Err)
	}
	is := func(column int) bool { return string(result.Rows[0][column]) == "t" }
	var sources []string
	if err := json.Unmarshal(result.Rows[0][6], &sources); err != nil {
		return Code{}, fmt.Errorf("read the functions' bodies: %w", err)
	}
	return Code{
		Exists: is(0), Folded: is(1), ByPath: is(2), Sets: is(3), Declared: is(4), SetsPath: is(5), Recalls: is(7),
		Timed: slices.ContainsFunc(sources, timeword.TimeInSQL),
	}, nil
}
