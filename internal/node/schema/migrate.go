package schema

import (
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
)

// Revision numbers this release's SQL. Raise it with the first change to that
// after a release. The previous release must still be able to lead a shard that
// has it, so keep what that one calls and reads.
const Revision = 7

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

func (s script) isStep() bool     { return strings.Contains(s.name, "/") }
func (s script) isFounding() bool { return strings.Contains(s.name, "/001_") }

// scripts returns the files in order, and a digest of them all.
var scripts = sync.OnceValues(func() (all []script, digest string) {
	hash := sha256.New()
	for _, pattern := range []string{"begin", "before/*", "[0-9]*", "after/*", "end"} {
		names, _ := fs.Glob(files, "sql/"+pattern+".sql") // fails only for a bad pattern
		for _, name := range names {
			sql, _ := files.ReadFile(name) // it is embedded
			next := script{strings.TrimPrefix(name, "sql/"), string(sql)}
			if next.isStep() && !next.isFounding() {
				next.sql = "INSERT INTO zoneproof.steps VALUES (" + pgsql.Literal(next.name) + ");\n" + next.sql
			}
			all = append(all, next)
			hash.Write(sql)
		}
	}
	digest = fmt.Sprintf("%x", hash.Sum(nil))
	record := fmt.Sprintf("INSERT INTO zoneproof.revisions VALUES (%d, '%s') ON CONFLICT (number) DO UPDATE SET digest = excluded.digest", Revision, digest)
	record += fmt.Sprintf("; COMMENT ON SCHEMA zoneproof IS 'revision %d'", Revision) // which any role can read, in any release
	return append(all, script{"the record", record}), digest
})

// sinceLastRevision is the statement that stores the migration of a shard that the previous release has founded.
func sinceLastRevision() string {
	sql := migration(func(step string) bool { return !strings.Contains(step, fmt.Sprintf("/%03d_", Revision)) })
	return fmt.Sprintf("DELETE FROM zoneproof.last_migration; INSERT INTO zoneproof.last_migration SELECT %d, %s WHERE zoneproof.this_shard() = 0", Revision, pgsql.Literal(sql))
}

// migration leaves out the steps that have run.
func migration(hasRun func(step string) bool) string {
	statements := []string{scriptSettings}
	all, _ := scripts()
	for _, next := range all {
		if !next.isStep() || !next.isFounding() && !hasRun(next.name) {
			statements = append(statements, next.sql)
		}
	}
	return strings.Join(statements, "\n;\n")
}

const scriptSettings = "SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL event_triggers = off"

// Migrated reports whether a shard has this release's SQL or a later one's. It
// works on a standby too. The digest tells apart the builds between two releases.
func Migrated(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	_, digest := scripts()
	rows, err := readRecord(ctx, conn, "SELECT number FROM zoneproof.revisions WHERE number > $1 OR (number, digest) = ($1, $2)",
		strconv.Itoa(Revision), digest)
	return len(rows) > 0, err
}

// ErrTooOld says that a shard's primary is of a release that this one does not run beside.
var ErrTooOld = errors.New("the shard's primary is older than release 0.4.0: upgrade to that first, or stop the whole cluster and start this release")

// RequirePrevious returns ErrTooOld unless the previous release has migrated a shard.
func RequirePrevious(ctx context.Context, conn *pgconn.PgConn) error {
	rows, err := readRecord(ctx, conn, "SELECT FROM zoneproof.revisions WHERE number >= $1", strconv.Itoa(Revision-1))
	if err == nil && len(rows) == 0 {
		return ErrTooOld
	}
	return err
}

// readRecord queries the tables of begin.sql. Revision 1 had none, and gives no rows.
func readRecord(ctx context.Context, conn *pgconn.PgConn, sql string, args ...string) ([][][]byte, error) {
	rows, err := query(ctx, conn, "SELECT FROM pg_catalog.to_regclass('zoneproof.revisions') AS kept WHERE kept IS NOT NULL")
	if len(rows) > 0 {
		rows, err = query(ctx, conn, sql, args...)
	}
	if err != nil {
		return nil, fmt.Errorf("read the shard's revision: %w", err)
	}
	return rows, nil
}

// Migrate brings a shard's SQL up to this release's, unless it is Migrated.
//
// It is one transaction, so a failover leaves all of it or none. It is also one
// message, so a caller whose zone goes silent leaves no locks held. Clients would
// queue behind it while it waited for a lock, so it soon fails instead. It also
// fails if another node has just run one of its steps. Try again after either.
func Migrate(ctx context.Context, conn *pgconn.PgConn) error {
	if done, err := Migrated(ctx, conn); done || err != nil {
		return err
	}
	steps, err := readRecord(ctx, conn, "SELECT name FROM zoneproof.steps")
	if err != nil {
		return err
	}
	sql := migration(func(step string) bool {
		return slices.ContainsFunc(steps, func(row [][]byte) bool { return string(row[0]) == step })
	})
	if err := conn.Exec(ctx, scriptSettings+"; SET LOCAL lock_timeout = '50ms'; "+locksFor(sql)+";\n"+sql+";\n"+sinceLastRevision()).Close(); err != nil {
		return fmt.Errorf("migrate the shard's SQL: %w", err)
	}
	return nil
}
