// Package schema is everything that Zoneproof keeps inside a shard's
// PostgreSQL, in the schema zoneproof: the guards of rules 17 and 18, the
// catalog version, and the decisions of rule 16. docs/security.md says what
// they enforce.
//
// Functions that take a connection need one of the node's own: a superuser's,
// with pinned settings, outside any transaction. A Call runs on a client's
// backend instead.
package schema

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/topology"
)

// Format changes only if an earlier release could no longer run the shard. Other
// changes raise Revision.
const Format = 1

// Founding is what a new shard must know.
type Founding struct {
	Topology *topology.Topology
	Shard    int
	// Owner is the role to create. It owns the database, may create roles, and
	// is an operator.
	Owner string
	// Verifier is the owner's SCRAM-SHA-256 secret, as pg_authid stores it.
	Verifier string
}

func (f Founding) validate() error {
	switch {
	case f.Shard < 0 || f.Shard >= len(f.Topology.Shards):
		return fmt.Errorf("the topology has no shard %d", f.Shard)
	case f.Owner == "":
		return errors.New("the owner has no name")
	case !strings.HasPrefix(f.Verifier, "SCRAM-SHA-256$"):
		return errors.New("the owner's verifier is not a SCRAM-SHA-256 secret")
	}
	return nil
}

// Install prepares a new database, in one transaction.
func Install(ctx context.Context, conn *pgconn.PgConn, f Founding) error {
	if err := f.validate(); err != nil {
		return fmt.Errorf("install schema: %w", err)
	}
	if err := install(ctx, conn, f); err != nil {
		_ = conn.Exec(ctx, "ROLLBACK").Close() // the first error is the one to report
		return fmt.Errorf("install schema: %w", err)
	}
	return nil
}

func install(ctx context.Context, conn *pgconn.PgConn, f Founding) error {
	if err := conn.Exec(ctx, "BEGIN; CREATE SCHEMA zoneproof; "+scriptSettings).Close(); err != nil {
		return err
	}
	// A script takes no parameters, so it reads these as settings.
	for name, value := range map[string]string{
		"founding.format":   strconv.Itoa(Format),
		"founding.prefix":   TagPrefix,
		"founding.shard":    strconv.Itoa(f.Shard),
		"founding.starts":   rangeStarts(f.Topology),
		"founding.owner":    f.Owner,
		"founding.verifier": f.Verifier,
	} {
		if _, err := query(ctx, conn, "SELECT set_config($1, $2, true)", name, value); err != nil {
			return err
		}
	}
	all, _ := scripts()
	for _, next := range all {
		if err := conn.Exec(ctx, next.sql).Close(); err != nil {
			return fmt.Errorf("%s: %w", next.name, err)
		}
	}
	if err := conn.Exec(ctx, sinceLastRevision()+"; COMMIT").Close(); err != nil || f.Shard < len(f.Topology.Founders()) {
		return err
	}
	// This may be the restore of a cluster that had a shard of the same number, whose positions must not pass (rule 14).
	return RecordEras(ctx, conn, changes.Eras{}.Begin(1, 0, changes.DateApart(f.Shard, time.Now())))
}

// rangeStarts is a bytea[] literal of each shard's first hash.
func rangeStarts(t *topology.Topology) string {
	starts := make([]string, len(t.Founders()))
	for i, shard := range t.Founders() {
		starts[i] = fmt.Sprintf(`"\\x%016x"`, shard.Start)
	}
	return "{" + strings.Join(starts, ",") + "}"
}

// query runs one statement whose parameters and results are text.
func query(ctx context.Context, conn *pgconn.PgConn, sql string, args ...string) ([][][]byte, error) {
	result := conn.ExecParams(ctx, sql, textParams(args), nil, nil, nil).Read()
	return result.Rows, result.Err
}

func textParams(args []string) [][]byte {
	params := make([][]byte, len(args))
	for i, arg := range args {
		params[i] = []byte(arg)
	}
	return params
}

// queryRow is query for a statement that returns exactly one row.
func queryRow(ctx context.Context, conn *pgconn.PgConn, sql string, args ...string) ([][]byte, error) {
	rows, err := query(ctx, conn, sql, args...)
	if err != nil {
		return nil, err
	}
	if len(rows) != 1 {
		return nil, fmt.Errorf("got %d rows, not 1", len(rows))
	}
	return rows[0], nil
}
