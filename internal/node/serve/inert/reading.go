package inert

import (
	"context"
	_ "embed"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/pgsql"
)

// DDL is acknowledged only after the schema has been read again. So a connection keeps its plans, and what it has read of functions.

var (
	//go:embed functions.sql
	functionsSQL string
	//go:embed function_names.sql
	functionNamesSQL string
	//go:embed hazards.sql
	hazardsSQL string

	namesSQL      = strings.Replace(functionNamesSQL, "FUNCTIONS", functionsSQL, 1)
	otherNamesSQL = strings.Replace(hazardsSQL, "FUNCTIONS", functionsSQL, 1)
)

// functionsStampSQL changes with any function but those that each DDL rewrites, which stay as harmless as they were.
// Built-in ones change only in a migration, and that rewrites all of ours.
const functionsStampSQL = `SELECT sha256(string_agg(oidsend(oid) || xidsend(xmin), '' ORDER BY oid)) FROM pg_proc WHERE oid >= 16384
	AND (pronamespace <> 'zoneproof'::regnamespace OR proname <> ALL ('{catalog_version,recent_ddl,may_have_scanned_unsharded}'))`

// functionNames are the rows of namesSQL, which was read no earlier than the stamp.
type functionNames struct {
	stamp string
	rows  [][][]byte
}

// readNames gives the rows of namesSQL, and then those of otherNamesSQL.
func readNames(ctx context.Context, conn *pgconn.PgConn) ([][][]byte, error) {
	stamp, err := readOften(ctx, conn, functionsStampSQL, pgtype.BinaryFormatCode)
	if err != nil {
		return nil, err
	}
	known, _ := conn.CustomData()[functionsSQL].(*functionNames)
	if known == nil || known.stamp != string(stamp[0][0]) {
		result := conn.ExecParams(ctx, namesSQL, nil, nil, nil, []int16{pgtype.BinaryFormatCode}).Read()
		if result.Err != nil {
			return nil, result.Err
		}
		known = &functionNames{string(stamp[0][0]), result.Rows}
		conn.CustomData()[functionsSQL] = known
	}
	others, err := readOften(ctx, conn, otherNamesSQL, pgtype.BinaryFormatCode)
	return slices.Concat(known.rows, others), err
}

// readOften runs a query with no parameters.
func readOften(ctx context.Context, conn *pgconn.PgConn, sql string, format int16) ([][][]byte, error) {
	if err := pgsql.PrepareOnce(ctx, conn, sql); err != nil {
		return nil, err
	}
	result := conn.ExecPrepared(ctx, sql, nil, nil, []int16{format}).Read()
	return result.Rows, result.Err
}
