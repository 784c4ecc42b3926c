package release

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

const verifier = "SCRAM-SHA-256$4096:c2FsdHNhbHRzYWx0c2FsdA==$" +
	"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="

// ownObjects describes all that is installed, but for the constants that differ between shards.
const ownObjects = `
	SELECT pg_get_functiondef(oid) || concat(proacl) FROM pg_proc
	WHERE pronamespace = 'zoneproof'::regnamespace AND prokind <> 'a' AND proname NOT IN ('secret_digest', 'former_digest', 'recent_ddl')
	UNION ALL SELECT concat(oid::regprocedure, proacl) FROM pg_proc WHERE proacl IS NOT NULL
	UNION ALL SELECT concat_ws(' ', relname, relkind, relreplident, relacl, pg_get_viewdef(oid), pg_get_indexdef(oid),
		ARRAY(SELECT (attname, atttypid::regtype, attnotnull) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
	FROM pg_class c WHERE relnamespace = 'zoneproof'::regnamespace
	UNION ALL SELECT regexp_replace(pg_get_triggerdef(oid), '(RI_ConstraintTrigger_[ac])_[0-9]+', '\1') FROM pg_trigger -- whose name has its OID
	UNION ALL SELECT concat(evtname, evtevent, evtfoid::regproc) FROM pg_event_trigger
	UNION ALL SELECT rolname::text FROM pg_authid
	ORDER BY 1`

// foundedBy runs the SQL of a release, as its nodes did.
func foundedBy(t *testing.T, r release) *pgtest.Primary {
	sql := "CREATE SCHEMA zoneproof; SET LOCAL event_triggers = off; "
	if r.revision == 1 {
		sql = "UPDATE pg_database SET datctype = 'C'; "
	}
	sql += `SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL founding.format = 1; SET LOCAL founding.prefix = 'zoneproof.tag.1';
		SET LOCAL founding.shard = 0; SET LOCAL founding.starts = '{"\\x0000000000000000"}'; SET LOCAL founding.owner = shop;
		SET LOCAL founding.verifier = '` + verifier + "';\n"
	folder := r.commit + ":internal/node/schema/sql"
	names := strings.Fields(run(t, "git", "-C", root, "ls-tree", "-r", "--name-only", folder))
	for _, pattern := range []string{"begin.sql", "before/*", "[0-9]*", "after/*", "end.sql"} {
		for _, name := range names {
			if matches, _ := path.Match(pattern, name); !matches {
				continue
			}
			if strings.Contains(name, "/") && !strings.Contains(name, "/001_") {
				sql += "INSERT INTO zoneproof.steps VALUES (" + pgsql.Literal(name) + ");\n"
			}
			sql += run(t, "git", "show", folder+"/"+name) + "\n;\n"
		}
	}
	if r.revision > 1 {
		sql += fmt.Sprintf("INSERT INTO zoneproof.revisions VALUES (%d, 'of the release')", r.revision)
	}
	return pgtest.Start(t, pgtest.Options{Setup: func(ctx context.Context, conn *pgconn.PgConn) error { return conn.Exec(ctx, sql).Close() }})
}

func TestAMigratedShardHasTheSQLOfANewOne(t *testing.T) {
	t.Parallel()
	fresh := pgtest.Start(t, pgtest.Options{Setup: func(ctx context.Context, conn *pgconn.PgConn) error {
		one := &topology.Topology{Shards: make([]topology.Shard, 1)}
		return schema.Install(ctx, conn, schema.Founding{Topology: one, Owner: "shop", Verifier: verifier})
	}}).Conn(t, postgres.Superuser)
	eachRelease(t, func(t *testing.T, r release) {
		shard := foundedBy(t, r)
		conn := shard.Conn(t, postgres.Superuser)
		migrated := func() bool {
			done, err := schema.Migrated(t.Context(), conn)
			require.NoError(t, err)
			return done
		}
		if r.revision > 1 && r.revision < 4 { // as in a shard that the first release founded
			pgtest.Query(t, conn, "UPDATE zoneproof.decoders SET hold_rows = false")
		}
		pgtest.Query(t, conn, `BEGIN; SET LOCAL event_triggers = off; CREATE TABLE public.queue (place int PRIMARY KEY DEFERRABLE);
			INSERT INTO zoneproof.placements (relid) VALUES ('public.queue'::regclass);
			UPDATE zoneproof.ddl SET permitted = true; UPDATE zoneproof.ddl SET permitted = false; COMMIT`)
		require.ErrorIs(t, schema.RequirePrevious(t.Context(), conn), terse.Choose(r.revision < schema.Revision-1, schema.ErrTooOld, nil))
		const lettersSQL = "SELECT datctype FROM pg_database"
		before, letters := pgtest.Query(t, conn, ownObjects), pgtest.Value(t, conn, lettersSQL)

		reader := shard.Conn(t, postgres.Superuser)
		pgtest.Query(t, reader, terse.Choose(r.revision < 4, "BEGIN; TABLE zoneproof.repairs", "BEGIN; LOCK zoneproof.revisions IN SHARE MODE"))
		require.Equal(t, "55P03", pgsql.State(schema.Migrate(t.Context(), conn)), "it gives way to a lock, halfway")
		require.False(t, migrated())
		require.Empty(t, cmp.Diff(before, pgtest.Query(t, conn, ownObjects)))
		pgtest.Query(t, reader, "COMMIT")

		require.NoError(t, schema.Migrate(t.Context(), conn))
		require.True(t, migrated())
		require.Equal(t, "t", pgtest.Value(t, conn, "SELECT hold_rows FROM zoneproof.decoders"))
		if r.revision < 4 { // later ones have noted it at the DDL
			require.Equal(t, "1", pgtest.Value(t, conn, "SELECT count(*) FROM zoneproof.definitions WHERE facts ? 'deferrable'"), "the stream would lose rows that swap keys")
		}
		pgtest.Query(t, conn, "BEGIN; SET LOCAL event_triggers = off; DROP TABLE public.queue; DELETE FROM zoneproof.placements; COMMIT")
		require.Equal(t, letters, pgtest.Value(t, conn, lettersSQL), "searches of stored words would lose rows")
		require.Empty(t, cmp.Diff(pgtest.Query(t, fresh, ownObjects), pgtest.Query(t, conn, ownObjects)))

		pgtest.Query(t, conn, "UPDATE zoneproof.revisions SET digest = 'of another build'")
		require.False(t, migrated())
		require.NoError(t, schema.Migrate(t.Context(), conn), "the code can run again, and the steps don't")
		require.Empty(t, cmp.Diff(pgtest.Query(t, fresh, ownObjects), pgtest.Query(t, conn, ownObjects)))

		pgtest.Query(t, conn, "UPDATE zoneproof.revisions SET number = number + 10, digest = 'of a later release'")
		require.True(t, migrated(), "a rollback leaves a later release's SQL alone")
	})
}

// At each moment some commit holds the view, and is about to lock the table.
func TestAShardMigratesBetweenCommitsThatLockInAnotherOrder(t *testing.T) {
	t.Parallel()
	eachUpgradable(t, func(t *testing.T, r release) {
		shard := foundedBy(t, r)
		var committing sync.WaitGroup
		defer committing.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var commits atomic.Int64
		for range 6 {
			conn := shard.Conn(t, postgres.Superuser)
			committing.Go(func() {
				const commit = "BEGIN; SELECT pg_sleep(0.002), (SELECT count(*) FROM zoneproof.own_locks); LOCK zoneproof.ddl IN ROW EXCLUSIVE MODE; COMMIT"
				for ctx.Err() == nil && assert.NoError(t, conn.Exec(t.Context(), commit).Close()) {
					commits.Add(1)
				}
			})
		}
		conn := shard.Conn(t, postgres.Superuser)
		require.Eventually(t, func() bool { return commits.Load() > 50 }, time.Minute, time.Millisecond)
		err := schema.Migrate(t.Context(), conn)
		for try := 0; try < 20 && pgsql.State(err) == "55P03"; try++ { // on a busy machine one commit can outlast its patience
			err = schema.Migrate(t.Context(), conn)
		}
		require.NoError(t, err)
	})
}
