package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
)

// comparePatience bounds what comparing the copies adds to a status.
const comparePatience = 5 * time.Second

const referenceTablesSQL = `SELECT format('%I.%I', r ->> 'schema', r ->> 'name')
	FROM jsonb_path_query(zoneproof.layout()::jsonb, '$.relations[*] ? (@.reference == true)') AS r`

// The statement reads one cut, so a write that is under way makes no difference. It reads as the table's owner (rule 18).
const digestsSQL = `SELECT zoneproof.digest_copy(%s) FROM zoneproof.shards()`

// CompareCopies returns a sentence for each reference table whose copies differ, as bugs of earlier
// releases could leave them, and for each that it could not compare. It does the same for partitions' bounds. It needs every shard.
func (r Remote) CompareCopies(ctx context.Context) (findings []string) {
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	conn, err := r.connect(ctx, map[string]string{"search_path": "pg_catalog"})
	var tables [][][]byte
	if err == nil {
		defer func() { _ = conn.Close(ctx) }() // the answers are in hand by then
		tables, err = rowsOf(ctx, conn.PgConn(), referenceTablesSQL)
	}
	if err != nil {
		return []string{fmt.Sprintf("The copies of reference tables were not compared: %v.", err)}
	}
	for _, table := range tables {
		digests, err := rowsOf(ctx, conn.PgConn(), fmt.Sprintf(digestsSQL, pgsql.Literal(string(table[0]))))
		if err != nil {
			findings = append(findings, fmt.Sprintf("The copies of %s were not compared: %v.", table[0], err))
			continue
		}
		if !agree(digests) {
			findings = append(findings, fmt.Sprintf("The copies of %s differ between shards.\n"+
				"  Remedy: drop the column that differs and add it again, or copy the rows into a new reference table.", table[0]))
		}
	}
	return append(findings, compareBounds(ctx, conn.PgConn())...)
}

func rowsOf(ctx context.Context, conn *pgconn.PgConn, sql string) ([][][]byte, error) {
	result := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	return result.Rows, result.Err
}
