package schema

import (
	"context"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
)

// Revision numbers this release's SQL. Raise it with the first change to that
// after a release. The previous release must still be able to lead a shard that
// has it, so keep what that one calls and reads.
const Revision = 2

// Founding and migrating run the same files, in one transaction and in this order:
//
//	begin.sql      the record of what has run
//	before/*.sql   steps: tables, and drops of code that can't be replaced in place
//	[0-9]*.sql     every function and view as it is now, with CREATE OR REPLACE
//	after/*.sql    steps that need that code
//	end.sql        what is derived from the users' objects
//
// A step runs once on each shard and is known by its name, so a released one never
// changes. The other files run each time.
//
// Functions run under clients' settings, so each takes one of three forms (rule 18):
// a RETURN body, whose names are bound when it is created; a pinned search_path; or,
// where that costs too much, a body that qualifies every name and uses no operator.
//
//go:embed sql
var files embed.FS

type script struct{ name, sql string }

func (s script) isStep() bool { return strings.Contains(s.name, "/") }

// scripts returns the files in order, and a digest of them all.
var scripts = sync.OnceValues(func() (all []script, digest string) {
	hash := sha256.New()
	for _, pattern := range []string{"begin", "before/*", "[0-9]*", "after/*", "end"} {
		names, _ := fs.Glob(files, "sql/"+pattern+".sql") // fails only for a bad pattern
		for _, name := range names {
			sql, _ := files.ReadFile(name) // it is embedded
			all = append(all, script{strings.TrimPrefix(name, "sql/"), string(sql)})
			hash.Write(sql)
		}
	}
	return all, fmt.Sprintf("%x", hash.Sum(nil))
})

// Migrated reports whether a shard has this release's SQL or a later one's. It
// works on a standby too. The digest tells apart the builds between two releases.
func Migrated(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	row, err := queryRow(ctx, conn, "SELECT EXISTS (SELECT FROM pg_catalog.pg_tables WHERE (schemaname, tablename) = ('zoneproof', 'revisions'))")
	if err == nil && string(row[0]) == "t" {
		_, digest := scripts()
		row, err = queryRow(ctx, conn, "SELECT EXISTS (SELECT FROM zoneproof.revisions WHERE number > $1 OR (number, digest) = ($1, $2))",
			strconv.Itoa(Revision), digest)
	}
	if err != nil {
		return false, fmt.Errorf("read the shard's revision: %w", err)
	}
	return string(row[0]) == "t", nil
}

// Migrate brings a shard's SQL up to this release's, unless it is Migrated. It is
// one transaction, so a failover leaves all of it or none. Clients would queue
// behind it while it waited for a lock, so it soon fails instead: try again then.
func Migrate(ctx context.Context, conn *pgconn.PgConn) error {
	err := transact(ctx, conn, func() error {
		// The lock keeps out DDL and other migrations.
		if err := conn.Exec(ctx, "SET LOCAL lock_timeout = '50ms'; LOCK zoneproof.ddl IN SHARE ROW EXCLUSIVE MODE").Close(); err != nil {
			return err
		}
		if done, err := Migrated(ctx, conn); done || err != nil {
			return err
		}
		return runScripts(ctx, conn)
	})
	if err != nil {
		return fmt.Errorf("migrate the shard's SQL: %w", err)
	}
	return nil
}

func transact(ctx context.Context, conn *pgconn.PgConn, work func() error) error {
	err := conn.Exec(ctx, "BEGIN; SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL event_triggers = off").Close()
	if err == nil {
		err = work()
	}
	if err != nil {
		_ = conn.Exec(ctx, "ROLLBACK").Close() // the first error is the one to report
		return err
	}
	return conn.Exec(ctx, "COMMIT").Close()
}

func runScripts(ctx context.Context, conn *pgconn.PgConn) error {
	all, digest := scripts()
	for _, script := range all {
		if err := script.run(ctx, conn); err != nil {
			return fmt.Errorf("%s: %w", script.name, err)
		}
	}
	_, err := query(ctx, conn, "INSERT INTO zoneproof.revisions VALUES ($1, $2) ON CONFLICT (number) DO UPDATE SET digest = $2",
		strconv.Itoa(Revision), digest)
	return err
}

func (s script) run(ctx context.Context, conn *pgconn.PgConn) error {
	if s.isStep() {
		added, err := query(ctx, conn, "INSERT INTO zoneproof.steps VALUES ($1) ON CONFLICT DO NOTHING RETURNING name", s.name)
		if len(added) == 0 || err != nil {
			return err
		}
	}
	return conn.Exec(ctx, s.sql).Close()
}
