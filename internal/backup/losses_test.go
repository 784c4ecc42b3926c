package backup_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/wire"
)

var seatsOfShard0 = []string{"node:0a", "node:0b", "node:0c"}

// follow reads shard 0's change stream until it has a text, and returns the position there.
func follow(t *testing.T, conn *pgx.Conn, text string) (after string) {
	require.Eventually(t, func() bool {
		var next, lines string
		if conn.QueryRow(t.Context(), "SELECT * FROM zoneproof.changes(0, $1)", after).Scan(&next, &lines) == nil {
			after = next
		}
		return strings.Contains(lines, text)
	}, time.Minute, 50*time.Millisecond)
	return after
}

func requireGone(t *testing.T, conn *pgx.Conn, position string) {
	_, err := conn.Exec(t.Context(), "SELECT * FROM zoneproof.changes(0, $1)", position)
	require.Equal(t, calls.CodeGone, pgsql.State(err), err)
}

func TestARestoreHasTheHistoryOfItsMomentOnEitherSideOfAVouch(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{})
	o.exec("SELECT zoneproof.global_index('notes', 'note')") // which the vouch marks
	o.write(1)
	o.WaitWhole()
	old := o.Replicas(0)[0]
	o.Kill(old.Name)
	o.SaveDisk(old.Name)
	o.Start(old.Name)
	o.burnWAL()
	before := o.kept(o.write(2))

	o.Kill(seatsOfShard0...)
	for _, name := range seatsOfShard0 {
		if name != old.Name {
			o.Wipe(name)
		}
	}
	o.RollBack(old.Name)
	o.Start(seatsOfShard0...)
	require.Eventually(t, func() bool {
		if !strings.Contains(o.Process(old.Name).Why, "two seats have lost data") {
			return false
		}
		_, err := admin.Remote(o.URL(2)).Vouch(t.Context(), 0, old.Zone)
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	o.WaitWhole()
	o.await(func(b *wire.Backups) bool { return b.Oldest != 0 && time.Now().After(b.Oldest.Time()) })
	o.AwaitWritable(2, 0)
	o.conn = o.Connect(2)
	after := o.kept(o.write(3))
	o.requireRestored(after, 1, 3)

	// Nothing of the first cluster passes for the restored one's, not even what came after the moment.
	restored := o.requireRestored(before, 1, 2)
	identity := "SELECT system_identifier, secret FROM pg_control_system(), zoneproof.installation"
	first, second := o.beneath(o.Primary(0), identity)[0], o.beneath(restored.Primary(0), identity)[0]
	require.NotEqual(t, first[0], second[0])
	require.NotEqual(t, first[1], second[1])
	conn := restored.Connect(0)
	_, err := conn.Exec(t.Context(), "INSERT INTO notes VALUES (4)")
	require.NoError(t, err)
	own := follow(t, conn, `"id":4`)
	// Its ledger takes a page that is used again for no lost write.
	epoch := restored.Primary(0).Epoch
	for _, sql := range []string{"DELETE FROM notes", "VACUUM (INDEX_CLEANUP on, TRUNCATE false) notes", "INSERT INTO notes VALUES (6)"} {
		_, err = conn.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
	}
	require.Equal(t, epoch, restored.Primary(0).Epoch)
	_, _ = admin.Remote(o.URL(2)).RestartChanges(t.Context(), 0) // which is refused unless the vouch has halted the stream
	o.write(5)
	position := follow(t, o.conn, `"id":5`)
	require.Greater(t, own, position)
	requireGone(t, conn, position)
}

// No router remembers what the disks have lost, so the seats elect the same epoch again with no vouch.
func TestBackupsFollowALogThatHasGoneBack(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{})
	o.kept(o.write(1))
	restart := func(meanwhile func(...string) []string) {
		routers := o.Kill("router:0", "router:1", "router:2")
		for _, name := range routers {
			require.NoError(t, os.RemoveAll(filepath.Join(o.Process(name).DataDir, "sightings.json")))
		}
		o.Start(append(routers, o.LoseMark(meanwhile(o.Kill(seatsOfShard0...)...)...)...)...)
		o.WaitWhole()
		o.AwaitWritable(2, 0)
		o.conn = o.Connect(2)
	}
	restart(o.SaveDisk)
	o.burnWAL()
	o.kept(o.write(2))
	restart(o.RollBack)
	o.await(func(b *wire.Backups) bool { return b.Gap != 0 && b.Oldest > b.Gap && time.Now().After(b.Oldest.Time()) })
	o.requireRestored(o.kept(o.write(3)), 1, 3)
}

// idsOf returns some keys of each shard.
func (o *original) idsOf(shards, each int) [][]int64 {
	ids := make([][]int64, shards)
	for shard := range ids {
		ids[shard] = readNumbers(o.t, o.conn, fmt.Sprintf("SELECT id FROM generate_series(1::bigint, 1000) id WHERE zoneproof.shard_of(id) = %d LIMIT %d", shard, each))
	}
	return ids
}

func withKey(t *testing.T) (from backup.Source, keyFile string) {
	key, err := store.NewKey()
	require.NoError(t, err)
	keyFile = filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyFile, []byte(key), 0o600))
	return backup.Source{Key: key}, keyFile
}

func TestOneShardOpensInAScratchServerWithoutTheOthersBackups(t *testing.T) {
	t.Parallel()
	from, keyFile := withKey(t)
	o := start(t, from, dev.Options{Shards: 2})
	ids := o.idsOf(2, 1)
	o.write(int(ids[0][0]))
	at := o.write(int(ids[1][0]))
	o.exec("DELETE FROM notes WHERE id = " + fmt.Sprint(ids[1][0]))
	o.kept(time.Now())
	require.NoError(t, o.Close())
	require.NoError(t, os.RemoveAll(filepath.Dir(o.files("")[0])))
	require.ErrorContains(t, o.verify(at), "shard-0: it is missing")

	scratch, err := os.MkdirTemp("", "open") // a socket's path must be short
	require.NoError(t, err)
	defer func() { _ = os.RemoveAll(scratch) }()
	cmd := exec.CommandContext(t.Context(), devtest.Binary(t), "backup", "open", "--restore", o.to.Place, "--restore-key", keyFile,
		"--shard", "1", "--at", at.Format(time.RFC3339Nano), "--scratch", scratch)
	cmd.Stderr = t.Output()
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	url, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	conn, err := pgx.Connect(t.Context(), strings.TrimSpace(url))
	require.NoError(t, err)
	require.Equal(t, ids[1], readNotes(t, conn))
	require.NoError(t, cmd.Process.Signal(os.Interrupt))
	require.NoError(t, cmd.Wait())
	left, err := os.ReadDir(scratch)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAShardThatHasLostAllThreeDisksReturnsFromItsBackups(t *testing.T) {
	t.Parallel()
	from, keyFile := withKey(t)
	o := start(t, from, dev.Options{Shards: 2})
	router, ids := admin.Remote(o.URL(2)), o.idsOf(2, 5)
	_, err := router.RestoreShard(t.Context(), 0, from.Key)
	require.ErrorContains(t, err, "its disk has data")
	_, err = o.conn.Exec(t.Context(), "SELECT zoneproof.restore_shard(0, 'a key in the text')")
	require.Equal(t, "0A000", pgsql.State(err), err)
	o.write(int(ids[0][0]))
	position := follow(t, o.conn, `"id":`)
	for shard, own := range ids {
		o.beneath(o.Primary(shard), fmt.Sprintf("BEGIN; INSERT INTO public.notes VALUES (%d); PREPARE TRANSACTION 'committed'", own[1]))
	}
	o.beneath(o.Primary(0), fmt.Sprintf("BEGIN; INSERT INTO public.notes VALUES (%d); PREPARE TRANSACTION 'undecided'", ids[0][2]))
	o.beneath(o.Primary(1), "COMMIT PREPARED 'committed'")
	o.kept(time.Now())

	o.Kill(seatsOfShard0...)
	o.SaveDisk("node:0c")
	o.Wipe(seatsOfShard0...)
	o.Start(seatsOfShard0...)
	require.Eventually(t, func() bool {
		_, err := router.RestoreShard(t.Context(), 0, "")
		return strings.Contains(err.Error(), "no key was given")
	}, time.Minute, 100*time.Millisecond)
	require.Contains(t, o.zoneproof("backup", "restore-shard", "--url", o.URL(2), "--shard", "0", "--restore-key", keyFile), "shard 0 serves again")
	o.AwaitWritable(2, 0)
	o.conn = o.Connect(2)
	o.write(int(ids[0][3]))
	want := []int64{ids[0][0], ids[0][1], ids[1][1], ids[0][3]}
	require.ElementsMatch(t, want, readNotes(t, o.conn))
	follow(t, o.conn, fmt.Sprint(`"id":`, ids[0][3]))
	requireGone(t, o.conn, position)

	// A lost disk that turns up again doesn't take the shard back.
	o.WaitWhole()
	o.Kill("node:0c")
	o.RollBack("node:0c")
	o.Start("node:0c")
	o.WaitWhole()
	_, err = router.Switchover(t.Context(), 0, "c")
	require.NoError(t, err)
	require.ElementsMatch(t, want, readNotes(t, o.conn))
	o.backUp(false)
	require.NoError(t, o.verify(time.Time{}))
}

func TestAnOutageOfTheStorageLeavesNoGapThroughAFailover(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{Settings: map[string]string{"wal_keep_size": "1MB"}})
	o.kept(o.write(1))
	archived, away := o.head().End, o.to.Place+".away"
	require.NoError(t, os.Rename(o.to.Place, away))
	o.await(func(b *wire.Backups) bool { return b.Problem != "" })
	during := o.write(2)
	for range 3 {
		o.burnWAL()
		o.switchOver()
	}
	o.WaitWhole()
	for _, name := range seatsOfShard0 {
		require.Len(t, o.beneath(o.Process(name), "CHECKPOINT",
			fmt.Sprintf("SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND restart_lsn <= '%s'", archived)), 1, "%s holds the WAL", name)
	}
	require.NoError(t, os.Rename(away, o.to.Place))
	o.kept(time.Now())
	require.Len(t, o.files("head"), 1, "the span goes on")
	o.requireRestored(during, 1, 2)
}

func TestNoBaseBackupComesFromADisputedSeat(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{})
	replicas := o.Replicas(0)
	o.Kill(replicas[0].Name, replicas[1].Name)
	require.NoError(t, os.WriteFile(filepath.Join(replicas[1].DataDir, "postgres/disputed"), nil, 0o600))
	o.Start(replicas[1].Name)
	o.AwaitWritable(2, 0)
	_, err := admin.Remote(o.URL(2)).Backup(t.Context(), true)
	require.ErrorContains(t, err, replicas[1].Name+" did not finish the base backup: it is sick, or its data is disputed")
}
