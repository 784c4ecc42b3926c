package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// Source is a file from which a statement builds something that outlasts a scrub, such as an index (rule 26).
type Source struct {
	Path string
	// Pages is how many of its first pages are read, at most.
	Pages uint32
}

// ListScans describes the tables that the transaction has locked, dropped ones too, for ScannedSources. Its value is empty if there are none.
// The backend will be idle while the node reads those, which is not the client's doing.
func ListScans(pid int) Call {
	return Call{Params: [][]byte{fmt.Append(nil, pid)}, SQL: `SELECT (SELECT COALESCE(pg_catalog.json_agg(t)::pg_catalog.text, '') FROM (
		SELECT relation, c.relfilenode AS file,
			CASE WHEN zoneproof.own_pg_stat_get_xact_numscans(relation) OPERATOR(pg_catalog.>) 0 THEN zoneproof.own_pg_stat_get_xact_blocks_fetched(relation) END AS pages,
			ARRAY(SELECT i.relfilenode FROM pg_catalog.pg_index JOIN pg_catalog.pg_class i ON i.oid OPERATOR(pg_catalog.=) indexrelid
				WHERE indrelid OPERATOR(pg_catalog.=) relation) AS indexes
		FROM (SELECT DISTINCT relation FROM pg_catalog.pg_locks
				WHERE pid OPERATOR(pg_catalog.=) $1::pg_catalog.text::integer AND relation OPERATOR(pg_catalog.>=) '16384') locked
			LEFT JOIN LATERAL (SELECT * FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) relation OFFSET 0) c ON true
		WHERE c.oid IS NULL OR c.relkind OPERATOR(pg_catalog.=) 'r' AND c.relnamespace OPERATOR(pg_catalog.<>) 'zoneproof'::pg_catalog.regnamespace) t)
		FROM pg_catalog.set_config('idle_in_transaction_session_timeout', '0', true)`}
}

// ScannedSources needs a session other than the transaction's, which still sees the files that it has replaced.
// A scan's pages include one more, which a short file lacks. Those of an index's build are not all counted, since it has workers.
func ScannedSources(ctx context.Context, conn *pgconn.PgConn, scans string) ([]Source, error) {
	return listSources(ctx, conn, `
		SELECT pg_relation_filepath(relation), CASE WHEN NOT built THEN pages + 1 END
		FROM json_to_recordset($1) AS t(relation oid, file oid, pages bigint, indexes oid[]),
			LATERAL (SELECT file = pg_relation_filenode(relation) AND EXISTS (SELECT FROM unnest(indexes) i WHERE pg_filenode_relation(0, i) IS NULL)) AS b(built)
		WHERE built OR pages IS NOT NULL`, scans)
}

// ResolveNames finds quoted names as the client's statement will, for NamedSources.
func ResolveNames(names []string) Call {
	list, _ := json.Marshal(names) // strings always encode
	return Call{
		SQL:    "SELECT ARRAY(SELECT pg_catalog.to_regclass(name)::pg_catalog.oid FROM pg_catalog.json_array_elements_text($1) name)::pg_catalog.text",
		Params: [][]byte{list},
	}
}

// NamedSources returns the tables of some relations, with their partitions. It adds their indexes, since CLUSTER may read through one.
func NamedSources(ctx context.Context, conn *pgconn.PgConn, relations string) ([]Source, error) {
	return listSources(ctx, conn, `
		WITH RECURSIVE tables(relation) AS (
			SELECT coalesce(indrelid, named) FROM unnest($1::oid[]) named LEFT JOIN pg_index ON indexrelid = named
			UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = relation)
		SELECT pg_relation_filepath(relation), NULL FROM tables
		UNION ALL SELECT pg_relation_filepath(indexrelid), NULL FROM tables JOIN pg_index ON indrelid = relation`, relations)
}

// SourcesIn returns all of a schema, or of the database if the name is empty.
func SourcesIn(ctx context.Context, conn *pgconn.PgConn, name string) ([]Source, error) {
	return listSources(ctx, conn, "SELECT pg_relation_filepath(c.oid), NULL FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE $1::text IN ('', nspname)", name)
}

func listSources(ctx context.Context, conn *pgconn.PgConn, sql, param string) (sources []Source, _ error) {
	rows, err := query(ctx, conn, sql, param)
	if err != nil {
		return nil, fmt.Errorf("list the files that a statement reads: %w", err)
	}
	for _, row := range rows {
		pages, err := strconv.ParseUint(string(row[1]), 10, 32)
		if err != nil { // it is null, or more than a file can have
			pages = math.MaxUint32
		}
		if row[0] != nil {
			sources = append(sources, Source{string(row[0]), uint32(pages)})
		}
	}
	return sources, nil
}
