package inert

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/builtin"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/timeword"
)

//go:embed code.sql
var codeTemplate string

var codeSQL = strings.ReplaceAll(codeTemplate, "$1", pgsql.Literal(strings.Join(builtin.ExtensionSetters, "|")))

// Code says what the plans of a database's functions may depend on. A backend keeps those
// plans through any reset, with their literals already read. The zero value knows nothing, and so has every trait.
type Code struct{ lacks Trait }

// Trait is something that one of users' functions may have.
type Trait uint8

// These are in the order of the columns of code.sql.
const (
	// Exists says that users have written a function at all.
	Exists Trait = 1 << iota
	// Folded says that one is IMMUTABLE, so that a plan may hold what it read from any setting.
	Folded
	// ByPath says that the type of a variable in one depends on search_path.
	ByPath
	// Sets says that one may call another under a setting of its own, which no client has.
	Sets
	// Declared says that one has zoneproof.keeps_to_shard, so that no router announces its dynamic SQL.
	Declared
	// Recalls says that one may call currval or lastval.
	Recalls
	// Timed says that one has a literal such as 'today'.
	Timed
)

// Has reports whether some function may have any of the traits.
func (c Code) Has(traits Trait) bool { return traits&^c.lacks != 0 }

// Without rules traits out.
func (c Code) Without(traits Trait) Code { return Code{c.lacks | traits} }

// LoadCode reads the functions, on one of the node's own connections.
func LoadCode(ctx context.Context, conn *pgconn.PgConn) (Code, error) {
	rows, err := readOften(ctx, conn, codeSQL, pgtype.TextFormatCode)
	if err != nil {
		return Code{}, fmt.Errorf("read what functions depend on: %w", err)
	}
	row := rows[0]
	var sources []string
	if err := json.Unmarshal(row[len(row)-1], &sources); err != nil {
		return Code{}, fmt.Errorf("read the functions' bodies: %w", err)
	}
	var code Code
	for i, has := range row[:len(row)-1] {
		if string(has) == "f" {
			code = code.Without(1 << i)
		}
	}
	if !slices.ContainsFunc(sources, timeword.TimeInSQL) {
		code = code.Without(Timed)
	}
	return code, nil
}
