package capture_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/wire"
)

const patience, poll = time.Minute, 20 * time.Millisecond

var nodes = []string{"node:0a", "node:0b", "node:0c"}

// shard is a cluster of one shard, whose table t gets the keys 1, 2, 3 and so on.
type shard struct {
	*devtest.Cluster
	t       *testing.T
	client  *pgx.Conn
	written int
}

func startShard(t *testing.T, settings map[string]string) *shard {
	return startShardWith(t, dev.Options{Routers: 1, Settings: settings})
}

func startShardWith(t *testing.T, options dev.Options) *shard {
	t.Parallel()
	s := &shard{t: t, Cluster: devtest.Start(t, options).Steady()}
	s.client = s.Connect(0)
	s.exec("CREATE TABLE t (k int PRIMARY KEY, pad text)")
	return s
}

func (s *shard) exec(sql string) {
	s.t.Helper()
	_, err := s.client.Exec(s.t.Context(), sql)
	require.NoError(s.t, err)
}

func (s *shard) write(rows int) {
	s.t.Helper()
	s.exec(fmt.Sprintf("INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(%d, %d) g", s.written+1, s.written+rows))
	s.written += rows
}

// beneath runs SQL as the superuser on a node's PostgreSQL, and returns its last value.
func (s *shard) beneath(node, sql string) (value string, _ error) {
	folder, err := os.Open(filepath.Join(s.Process(node).DataDir, "postgres", "run"))
	if err != nil {
		return "", err
	}
	defer func() { _ = folder.Close() }()
	conn, err := pgx.Connect(s.t.Context(), fmt.Sprintf("host=/proc/self/fd/%d port=5432 user=%s dbname=%s", folder.Fd(), postgres.Superuser, postgres.Database))
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close(context.Background()) }()
	results, err := conn.PgConn().Exec(s.t.Context(), sql).ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			value = string(row[0])
		}
	}
	return value, err
}

func (s *shard) await(node, sql, want string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		value, err := s.beneath(node, sql)
		require.NoError(t, err)
		require.Equal(t, want, value)
	}, patience, poll, "%s on %s", sql, node)
}

// pin opens a write transaction that survives failovers, so that no slot can be made.
func (s *shard) pin() (release func()) {
	_, err := s.beneath(s.Primary(0).Name, "BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'pin'")
	require.NoError(s.t, err)
	return func() {
		_, err := s.beneath(s.Primary(0).Name, "ROLLBACK PREPARED 'pin'")
		require.NoError(s.t, err)
	}
}

// loseSlot also leaves the primary no room for the twin by which it would lend its own.
func (s *shard) loseSlot(node string) {
	s.t.Helper()
	s.onPrimary(`DO $$ BEGIN LOOP PERFORM pg_create_physical_replication_slot(md5(random()::text)); END LOOP;
		EXCEPTION WHEN configuration_limit_exceeded THEN END $$`)
	s.dropSlot(node)
}

func (s *shard) dropSlot(node string) {
	s.t.Helper()
	s.await(node, "SELECT pg_terminate_backend(active_pid)"+ofSlot+"; SELECT pg_sleep(0.005); SELECT pg_drop_replication_slot(slot_name)"+ofSlot, "")
}

// keys reads a seat's log from its disk, and gives the keys inserted as ranges.
func (s *shard) keys(dataDir string) string {
	paths, _ := filepath.Glob(filepath.Join(dataDir, "changes", "*"))
	var bounds []int
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err.Error()
		}
		_ = changes.ReadBlocks(bufio.NewReader(file), func(block changes.Block) error { // it ends with the file
			for line := range block.Batch().Lines() {
				var k int
				_, rest, _ := strings.Cut(string(line[:min(len(line), 120)]), `"op":"insert","key":{"k":`)
				if k, _ = strconv.Atoi(strings.Split(rest, "}")[0]); k == 0 {
					continue
				}
				if len(bounds) == 0 || bounds[len(bounds)-1] != k-1 {
					bounds = append(bounds, k, k)
				}
				bounds[len(bounds)-1] = k
			}
			return nil
		})
		_ = file.Close()
	}
	return fmt.Sprint(bounds)
}

// awaitLogs waits until each log has every key from the first on, once and in order.
func (s *shard) awaitLogs(first int, nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		dir := s.Process(node).DataDir
		require.EventuallyWithT(s.t, func(t *assert.CollectT) {
			require.Equal(t, fmt.Sprint([]int{first, s.written}), s.keys(dir))
		}, patience, poll, node)
	}
}

const (
	ofSlot   = " FROM pg_replication_slots WHERE slot_name = '" + postgres.Slot + "'"
	decoding = "SELECT count(*)" + ofSlot + " AND active_pid IN (SELECT pid FROM pg_stat_replication)"
)

func TestAReplicaDecodesForAPrimaryWithNoSlot(t *testing.T) {
	s := startShard(t, nil)
	s.write(10)
	old, replicas := s.Primary(0), s.Replicas(0)
	release := s.pin()
	s.loseSlot(replicas[0].Name)
	s.write(10)
	require.Eventually(t, func() bool {
		p := s.Process(replicas[0].Name)
		return p.Role == wire.Joining && strings.Contains(p.Why, "lacks the change stream's slot")
	}, patience, poll)

	// Only the seat with no slot holds the last write, so it must win.
	s.Kill(replicas[1].Name)
	s.write(10)
	s.Kill(old.Name)
	s.Start(replicas[1].Name)
	require.Equal(t, replicas[0].Name, s.PrimaryAfter(0, old.Epoch).Name)
	s.AwaitWritable(0, 0)
	s.write(10)
	s.awaitLogs(1, replicas[0].Name, replicas[1].Name)
	s.await(replicas[1].Name, decoding, "1")

	release()
	s.await(replicas[0].Name, decoding, "1")
	s.await(replicas[1].Name, decoding, "0")
	s.Start(old.Name)
	s.write(10)
	s.awaitLogs(1, nodes...)
}

func (s *shard) restart() error {
	_, err := admin.Remote(s.URL(0)).RestartChanges(s.t.Context(), 0)
	return err
}

func (s *shard) awaitWhy(node, why string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) { require.Contains(t, s.Process(node).Why, why) }, patience, poll)
}

func TestOnlyAnOperatorLeavesAGap(t *testing.T) {
	s := startShard(t, nil)
	s.write(10)
	s.awaitLogs(1, nodes...)
	require.ErrorContains(t, s.restart(), "not waiting for an operator")
	primary := s.loseSlotsInTurn()
	s.awaitWhy(primary.Name, "has stopped, since no seat can decode what follows its log; accept a gap with: zoneproof changes restart --shard 0")
	require.Equal(t, "[1 10]", s.keys(primary.DataDir))

	require.NoError(t, s.restart())
	require.Equal(t, "[]", s.keys(primary.DataDir))
	s.WaitWhole()
	s.write(10)
	s.awaitLogs(21, nodes...)
}

func TestTheStreamAndItsWALWaitForTheOnlySeatThatCanDecode(t *testing.T) {
	s := startShard(t, map[string]string{"wal_keep_size": "64MB", "max_wal_size": "16MB"})
	s.write(10)
	s.awaitLogs(1, nodes...)
	primary, replicas := s.Primary(0), s.Replicas(0)
	s.Kill(replicas[0].Name)
	release := s.pin()
	s.loseSlot(replicas[1].Name)
	s.loseSlot(primary.Name)
	s.write(10)
	release()
	s.awaitWhy(primary.Name, "waits for a seat that is out of reach")

	// Unthrottled, this would write more than wal_keep_size.
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
		s.write(200)
	}
	_, err := s.beneath(primary.Name, "CHECKPOINT")
	require.NoError(t, err)
	require.Equal(t, "[1 10]", s.keys(primary.DataDir))
	s.Start(replicas[0].Name)
	s.awaitLogs(1, nodes...)
	s.WaitWhole()
}

func TestThePrimaryKeepsTheCatalogRowsThatReplicasNeed(t *testing.T) {
	s := startShard(t, nil)
	primary, replicas := s.Primary(0), s.Replicas(0)
	start, err := s.beneath(primary.Name, "SELECT pg_current_xact_id()")
	require.NoError(t, err)
	s.Kill(replicas[0].Name)
	for i := range 10 {
		s.exec(fmt.Sprintf("ALTER TABLE t ADD c%d int", i))
	}
	passed := fmt.Sprintf("SELECT bool_and(catalog_xmin::text::bigint > %s)", start)
	awaitPassed := func(slots string) {
		require.Eventually(t, func() bool {
			s.write(500)
			value, _ := s.beneath(primary.Name, passed+slots)
			return value == "t"
		}, patience, 10*poll)
	}
	awaitPassed(ofSlot)
	_, err = s.beneath(primary.Name, "VACUUM pg_class, pg_attribute")
	require.NoError(t, err)

	release := s.pin() // so that a slot that was lost would stay lost
	s.Start(replicas[0].Name)
	s.WaitWhole()
	release()
	awaitPassed(" FROM pg_replication_slots")
	s.awaitLogs(1, nodes...)
}

func TestNoWriterOutrunsTheSlot(t *testing.T) {
	s := startShard(t, map[string]string{"max_slot_wal_keep_size": "96MB", "max_wal_size": "32MB"})
	idler := s.Connect(0)
	_, err := idler.Exec(t.Context(), "BEGIN; INSERT INTO t VALUES (-1)")
	require.NoError(t, err)
	for range 300 {
		s.write(1000)
	}
	_, err = idler.Exec(t.Context(), "COMMIT")
	require.ErrorContains(t, err, "40001", "it pinned too much WAL")
	s.awaitLogs(1, nodes...)
	s.await(s.Primary(0).Name, "SELECT pg_current_wal_lsn() - restart_lsn < 40e6"+ofSlot, "t")
}

// The primary's new slot can't be finished, and begins later than the one that the stream depends on.
func TestTheLimitCountsTheSlotOfAReplicaThatDecodes(t *testing.T) {
	s := startShard(t, map[string]string{"max_slot_wal_keep_size": "64MB"})
	s.write(1)
	s.awaitLogs(1, nodes...)
	primary, release := s.Primary(0).Name, s.pin()
	pad := func(megabytes int) {
		for range megabytes {
			_, err := s.beneath(primary, "SELECT pg_logical_emit_message(false, 'padding', repeat('x', 1 << 20), true)")
			require.NoError(t, err)
		}
	}
	pad(20)
	s.write(1)
	s.awaitLogs(1, nodes...)
	s.loseSlot(primary)
	s.write(1)
	s.awaitLogs(1, nodes...)
	pad(37)
	require.Eventually(t, func() bool {
		_, err := s.client.Exec(t.Context(), "DELETE FROM t WHERE k = 0")
		return err != nil && strings.Contains(err.Error(), "max_slot_wal_keep_size")
	}, patience, 10*poll)
	release()
	s.WaitWhole()
	s.await(primary, "SELECT pg_current_wal_lsn() - restart_lsn < 40e6"+ofSlot, "t")
	s.write(1)
	s.awaitLogs(1, nodes...)
}

// Replay cancels whatever holds a snapshot on a standby while hot rows are pruned.
func TestSlotsAreMadeAndMovedUnderAHotRow(t *testing.T) {
	s := startShard(t, nil)
	s.write(1)
	writer := s.Connect(0)
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	writing.Go(func() {
		for ctx.Err() == nil {
			_, _ = writer.Exec(ctx, "UPDATE t SET pad = repeat(md5(pad), 50) WHERE k = 1") // the slots show whether it works
		}
	})
	replica := s.Replicas(0)[0].Name
	s.Kill(replica)
	s.Wipe(replica)
	s.Start(replica)
	s.WaitWhole()
	now, err := s.beneath(s.Primary(0).Name, "SELECT pg_current_wal_lsn()")
	require.NoError(t, err)
	for _, node := range nodes {
		s.await(node, "SELECT restart_lsn > '"+now+"'"+ofSlot, "t")
	}
}

func TestAPrimaryThatWasJustRebuiltSparesItsPeersSlots(t *testing.T) {
	s := startShardWith(t, dev.Options{Routers: 3})
	old, replicas := s.Primary(0), s.Replicas(0)
	// Two nodes are down at times, and the third zone's router is then cut off. Only this one never is.
	router := strings.Index("abc", replicas[1].Zone)
	s.client = s.Connect(router)
	release := s.pin()
	s.loseSlot(replicas[0].Name)
	s.Kill(replicas[1].Name)
	s.exec("ALTER TABLE t ADD c int")
	s.write(10)
	s.await(replicas[0].Name, "SELECT pg_drop_replication_slot('zoneproof_horizon')", "")
	s.Start(s.Kill(replicas[0].Name)...)
	s.write(10)
	s.Kill(old.Name)
	s.Start(replicas[1].Name)
	require.Equal(t, replicas[0].Name, s.PrimaryAfter(0, old.Epoch).Name)
	_, err := s.beneath(replicas[0].Name, "VACUUM pg_class, pg_proc")
	require.NoError(t, err)
	s.AwaitWritable(router, 0)
	s.write(10)
	release()
	s.awaitLogs(1, replicas[0].Name, replicas[1].Name)
}

func (s *shard) stopWalsender() (pid int) {
	value, err := s.beneath(s.Primary(0).Name, "SELECT active_pid"+ofSlot)
	require.NoError(s.t, err)
	pid, err = strconv.Atoi(value)
	require.NoError(s.t, err)
	s.Signal(pid, syscall.SIGSTOP)
	return pid
}

func TestLaggingDecodingSlowsWrites(t *testing.T) {
	s := startShard(t, map[string]string{"max_slot_wal_keep_size": "64MB", "max_wal_size": "16MB"})
	s.write(1)
	s.awaitLogs(1, nodes...)
	walsender := s.stopWalsender()
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
		s.write(200)
	}
	s.await(s.Primary(0).Name, "SELECT pg_current_wal_lsn() - restart_lsn < 64 << 20"+ofSlot, "t")
	s.Signal(walsender, syscall.SIGCONT)
	s.awaitLogs(1, nodes...)
}

func TestSlotsAdvanceThroughFailoversInQuickSuccession(t *testing.T) {
	s := startShard(t, nil)
	s.write(1)
	start, err := s.beneath(s.Primary(0).Name, "SELECT pg_current_wal_lsn()")
	require.NoError(t, err)
	for failovers := 0; ; failovers++ {
		require.Less(t, failovers, 40)
		s.write(1)
		if _, err := admin.Remote(s.URL(0)).Switchover(t.Context(), 0, ""); err != nil {
			s.WaitWhole()
		}
		if moved, _ := s.beneath(s.Primary(0).Name, "SELECT restart_lsn > '"+start+"'"+ofSlot); moved == "t" {
			break
		}
	}
	s.awaitLogs(1, nodes...)
}
