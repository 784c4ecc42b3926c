package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

func startSteady(t *testing.T, to backup.Source, shards int) *original {
	t.Parallel()
	o := start(t, to, dev.Options{Shards: shards})
	o.Steady()
	return o
}

// inAnOutage runs events while the storage is away.
func (o *original) inAnOutage(events func()) {
	away := o.to.Place + ".away"
	require.NoError(o.t, os.Rename(o.to.Place, away))
	o.await(func(b *wire.Backups) bool { return b.Problem != "" })
	events()
	require.NoError(o.t, os.Rename(away, o.to.Place))
}

func TestARestoreHasNoLaterSetval(t *testing.T) {
	o := startSteady(t, backup.Source{}, 1)
	o.exec("CREATE TABLE halls (id serial PRIMARY KEY)", "INSERT INTO halls DEFAULT VALUES")
	o.write(1)
	var at time.Time
	// The reset must be the only transaction that ends after the moment, and a node has some of its own.
	require.Eventually(t, func() bool {
		o.exec("SELECT setval('halls_id_seq', 1)")
		oldest := o.beneath(o.Primary(0), "SELECT pg_snapshot_xmin(pg_current_snapshot())")[0][0]
		at = time.Now()
		o.exec("SELECT setval('halls_id_seq', 1, false)")
		return len(o.beneath(o.Primary(0), fmt.Sprintf("SELECT WHERE pg_current_xact_id()::text::bigint = %s + 1", oldest))) == 1
	}, controltest.Patience, 100*time.Millisecond)
	_, err := o.requireRestored(o.kept(at), 1).Steady().Connect(0).Exec(t.Context(), "INSERT INTO halls DEFAULT VALUES")
	require.NoError(t, err)
}

// What the open transaction did was acknowledged before the moment, but lies past the last commit.
func TestARestoredSequenceHasItsDrawsButNoLaterJump(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	o.exec("CREATE SEQUENCE up", "CREATE SEQUENCE down INCREMENT -3 CACHE 5", "CREATE SEQUENCE reserved", "CREATE SEQUENCE soon", "CREATE SEQUENCE next")
	o.write(1)
	o.exec("BEGIN", "SELECT nextval('up'), nextval('down') FROM generate_series(1, 500)", "SELECT setval('reserved', 500)")
	at := time.Now()
	o.exec("SELECT setval('down', -1)", "SELECT setval('soon', 1000)", "COMMIT", "SELECT setval('next', 1000)")
	o.kept(at.Add(20 * time.Second)) // as much as clocks may differ by
	o.exec("SELECT setval('up', 9223372036854775807)")
	o.kept(time.Now())
	conn := o.requireRestored(at, 1).Steady().Connect(0)
	requireDraws := func(t *testing.T, conn *pgx.Conn) {
		_, err := conn.Exec(t.Context(), "SET default_transaction_read_only = off")
		require.NoError(t, err)
		for _, drawn := range readNumbers(t, conn, "VALUES (nextval('up')), ((2 - nextval('down')) / 3), (nextval('reserved'))") {
			require.Greater(t, drawn, int64(500))
			require.Less(t, drawn, int64(600))
		}
	}
	requireDraws(t, conn)
	whileOpen(t, o.to, 0, at, func(t *testing.T, conn *pgx.Conn) {
		requireDraws(t, conn)
		require.Equal(t, []int64{1}, readNumbers(t, conn, "SELECT nextval('next')"), "no other shard's rows rest on it")
	})
	t.Run("one that came soon after", func(t *testing.T) {
		next := readNumbers(t, conn, "SELECT nextval('soon')")[0]
		knownbug.Limit(t, "restore-has-a-later-setval", terse.Choose(next == 1, nil, fmt.Errorf("it gives %d", next)), "it gives 1001")
	})
}

func TestAJoinInAnOutageHidesNoEarlierMoment(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	o.kept(o.write(1))
	var before, joined time.Time
	o.inAnOutage(func() {
		o.StartShard()
		before = o.write(2)
		require.NoError(t, admin.Remote(o.URL(2)).Join(t.Context(), 2, admin.Joining{MaxHold: "5s"}))
		joined = time.Now()
		o.beneath(o.Primary(1), "UPDATE zoneproof.joins SET prepared = prepared + interval '1 hour'") // as by a wrong clock
	})
	o.kept(joined)
	for at, shards := range map[time.Time]int{before: 2, {}: 3} {
		plan, err := restore.NewPlan(t.Context(), o.to, at)
		require.NoError(t, err)
		require.Len(t, plan.Orders, shards)
	}
	_, err := restore.NewPlan(t.Context(), o.to, joined)
	require.ErrorContains(t, err, "the backups of shard 2 have the moments")
	s, _, err := store.OpenCluster(t.Context(), o.to)
	require.NoError(t, err)
	_, head, err := s.Newest(t.Context(), 1)
	require.NoError(t, err)
	require.WithinDuration(t, joined, head.Added[0], 30*time.Minute)
}

func TestARestoredShardAgreesWithTheOthers(t *testing.T) {
	from, keyFile := withKey(t)
	o := startSteady(t, from, 2)
	ids, seats := o.idsOf(2, 20), []string{"node:1a", "node:1b", "node:1c"}
	o.exec("SELECT zoneproof.global_index('notes', 'note')", "CREATE TABLE halves (id bigint)", "SELECT zoneproof.shard_table('halves', 'id')")
	o.exec("CREATE TABLE codes (id bigint, code text UNIQUE)", "SELECT zoneproof.shard_table('codes', 'id')", fmt.Sprintf("INSERT INTO codes VALUES (%d, 'vip')", ids[1][0]))
	for _, id := range ids[1] {
		o.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d, '%[1]d')", id))
	}
	entries := func() int { return len(o.beneath(o.Primary(0), "SELECT FROM zoneproof.entries WHERE shard = 1")) }
	require.NotZero(t, entries())
	o.kept(time.Now())
	o.inAnOutage(func() {
		o.exec("DELETE FROM notes", fmt.Sprintf("INSERT INTO halves VALUES (%d), (%d)", ids[0][0], ids[1][0]))
		o.exec("DELETE FROM codes", fmt.Sprintf("INSERT INTO codes VALUES (%d, 'vip')", ids[0][0]))
		require.Eventually(t, func() bool {
			o.exec("SELECT zoneproof.sweep_global_indexes()")
			return entries() == 0 && len(o.beneath(o.Primary(0), "SELECT FROM public.halves")) == 1
		}, controltest.Patience, 100*time.Millisecond)
		o.Start(o.Wipe(o.Kill(seats...)...)...)
	})
	require.Eventually(t, func() bool {
		_, err := admin.Remote(o.URL(2)).RestoreShard(t.Context(), 1, "")
		return strings.Contains(err.Error(), "no key was given")
	}, controltest.Patience, 100*time.Millisecond)
	o.zoneproof("backup", "restore-shard", "--url", o.URL(2), "--shard", "1", "--restore-key", keyFile)
	o.WaitWhole()
	o.Steady().AwaitWritable(2, 1)
	conn := o.Connect(2)

	t.Run("lookups", func(t *testing.T) {
		require.Equal(t, ids[1], readNotes(t, conn))
		var missed []int64
		for _, id := range ids[1] {
			if len(readNumbers(t, conn, fmt.Sprintf("SELECT id FROM notes WHERE note = '%d'", id))) == 0 {
				missed = append(missed, id)
			}
		}
		require.Empty(t, missed)
		require.Eventually(t, func() bool { return entries() > 0 }, controltest.Patience, 100*time.Millisecond)
	})
	t.Run("constraints", func(t *testing.T) {
		_, err := conn.Exec(t.Context(), "SELECT FROM codes WHERE code = 'vip'")
		require.ErrorContains(t, err, "broken a constraint of public.codes")
		_, err = admin.Remote(o.URL(2)).Move(t.Context(), fmt.Sprintf("isolate('codes', %d, 0)", ids[1][0]))
		require.ErrorContains(t, err, "broken a constraint of public.codes")
		_, err = conn.Exec(t.Context(), "ALTER TABLE codes DROP CONSTRAINT codes_code_key")
		require.NoError(t, err)
		require.Len(t, readNumbers(t, conn, "SELECT id FROM codes"), 2)
	})
	t.Run("transactions", func(t *testing.T) {
		left := len(readNumbers(t, conn, "SELECT id FROM halves"))
		knownbug.Limit(t, "shards-restore-tears-a-transaction", terse.Choose(left%2 == 0, nil, fmt.Errorf("it has %d of 2 rows", left)), "1 of 2")
	})
}

func TestTheBackupsAroundAShardsArrival(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	o.kept(o.write(1))
	var before time.Time
	o.inAnOutage(func() {
		before = o.write(2)
		o.StartShard()
	})
	require.Eventually(t, func() bool {
		_, err := restore.PlanShard(t.Context(), o.to, 2, time.Time{})
		return err == nil
	}, controltest.Patience, 100*time.Millisecond, "the first base backup precedes the join")
	require.NoError(t, admin.Remote(o.URL(2)).Join(t.Context(), 2, admin.Joining{MaxHold: "5s"}))
	after := o.kept(time.Now())

	t.Run("before", func(t *testing.T) {
		_, err := restore.NewPlan(t.Context(), o.to, before)
		require.NoError(t, err)
	})
	t.Run("after", func(t *testing.T) {
		whileOpen(t, o.to, 2, after, func(*testing.T, *pgx.Conn) {})
	})
}

// whileOpen logs in by the URL that backup open prints.
func whileOpen(t *testing.T, from backup.Source, shard int, at time.Time, use func(*testing.T, *pgx.Conn)) {
	plan, err := restore.PlanShard(t.Context(), from, shard, at)
	require.NoError(t, err)
	scratch, err := os.MkdirTemp("", "open") // a socket's path must be short
	require.NoError(t, err)
	defer func() { _ = os.RemoveAll(scratch) }()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	require.NoError(t, (&restore.Scratch{Dir: scratch}).Serve(ctx, plan, func(url string) {
		defer stop()
		t.Run("opened", func(t *testing.T) { // so that a failure lets the server stop
			conn, err := pgx.Connect(ctx, url)
			require.NoError(t, err)
			defer func() { _ = conn.Close(ctx) }()
			use(t, conn)
		})
	}))
}

func TestTheNewestMomentTellsALostHeadFromOneNeverWritten(t *testing.T) {
	o := startSteady(t, backup.Source{}, 1)
	first := o.kept(o.write(1))
	o.Unsteady()
	o.switchOver()
	o.kept(time.Now())
	require.NoError(t, o.Close())
	require.NoError(t, planNewest(t, o.to))

	t.Run("never written", func(t *testing.T) {
		// A span's first write leaves these folders if it finds no room.
		span := filepath.Join(filepath.Dir(o.files("")[0]), backup.NameAt(time.Now()))
		require.NoError(t, os.MkdirAll(backup.Span(span).Heads(), 0o700))
		defer func() { require.NoError(t, os.RemoveAll(span)) }()
		require.NoError(t, planNewest(t, o.to))
	})
	t.Run("lost", func(t *testing.T) {
		newest := o.files("head/*")[0]
		require.NoError(t, os.Remove(newest))
		require.ErrorContains(t, planNewest(t, o.to), newest+": it is missing")
		_, err := restore.NewPlan(t.Context(), o.to, first)
		require.NoError(t, err)
	})
}

func TestAShardThatWasNeverFoundedBlocksNoRestore(t *testing.T) {
	t.Parallel()
	to := backup.Source{Place: t.TempDir()}
	site := controltest.Start(t, controltest.Options{Shards: 2, InitFlags: []string{"--backups", to.Place}})
	require.Eventually(t, func() bool { return planNewest(t, to) == nil }, controltest.Patience, 100*time.Millisecond)
	// As after a loss of etcd, the topology lists a shard whose files are nowhere.
	site.Await("the shard is listed", func(status *api.Status) bool {
		_, _ = site.Client.Change(t.Context(), api.AddShardCommand, api.AddShard{Shard: 2}) // refused while a host is slow, and once it is done
		return len(status.Topology.Shards) == 3
	})
	listed := time.Now()
	s, _, err := store.OpenCluster(t.Context(), to)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, head, err := s.Newest(t.Context(), 0)
		return err == nil && (len(head.Added) > 0 || head.Through.After(listed.Add(15*time.Second)))
	}, 2*controltest.Patience, 100*time.Millisecond)
	require.NoError(t, planNewest(t, to))
	require.Contains(t, site.Operator("control", "shard", "add", "--use-spare-room", "--authority", filepath.Join(site.Dir, provision.AuthorityDir), "--url", site.URLs[0], "--max-hold", "5s"), "Shard 2 has joined")
}
