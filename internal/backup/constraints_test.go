package backup_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

// A code passes from shard 1 to shard 0. With a clock that is ahead, shard 1 is cut before it gave that up.
func TestARestoreServesNoDuplicateThatClocksHaveLeft(t *testing.T) {
	o := startSteady(t, backup.Source{}, 2)
	ids := o.idsOf(2, 1)
	o.exec("CREATE TABLE codes (id bigint, code text UNIQUE)", "SELECT zoneproof.shard_table('codes', 'id')",
		"CREATE TABLE uses (id bigint, code text REFERENCES codes (code))", "SELECT zoneproof.shard_table('uses', 'id')",
		fmt.Sprintf("INSERT INTO codes VALUES (%d, 'vip')", ids[1][0]))
	pass := func(from, to int) (before, after time.Time) {
		before = time.Now()
		o.exec(fmt.Sprint("DELETE FROM codes WHERE id = ", ids[from][0]), fmt.Sprintf("INSERT INTO codes VALUES (%d, 'vip')", ids[to][0]))
		time.Sleep(2 * time.Second) // more than a commit across shards takes
		return before, time.Now()
	}
	restored := func(t *testing.T, at time.Time, ahead ...time.Duration) *pgx.Conn {
		plan, err := restore.NewPlan(t.Context(), o.to, o.kept(at), ahead...)
		require.NoError(t, err)
		return devtest.Start(t, dev.Options{Shards: 2, Routers: 1, Restore: plan}).Steady().Connect(0)
	}
	devUp := func(t *testing.T, at time.Time) *pgx.Conn {
		dir := filepath.Join(t.TempDir(), "restored")
		t.Cleanup(func() { _ = exec.Command(devtest.Binary(t), "dev", "down", "--dir", dir).Run() })
		o.zoneproof("dev", "up", "--dir", dir, "--restore", o.to.Place, "--at", o.kept(at).Format(time.RFC3339Nano), "--services=false", "--detach")
		c, err := dev.Open(dir)
		require.NoError(t, err)
		conn, err := pgx.Connect(t.Context(), c.URLs()[0])
		require.NoError(t, err)
		return conn
	}
	before, at := pass(1, 0)
	t.Run("dev up runs the checks", func(t *testing.T) {
		conn := devUp(t, at)
		require.Equal(t, ids[0], readNumbers(t, conn, "SELECT id FROM codes"))
		require.Empty(t, readNumbers(t, conn, "SELECT id FROM uses"))
	})
	t.Run("init prints them", func(t *testing.T) {
		require.Contains(t, o.zoneproof("init", "--dir", filepath.Join(t.TempDir(), "machines"), "--restore", o.to.Place,
			"--nodes", "a=127.0.0.1", "--nodes", "b=127.0.0.2", "--nodes", "c=127.0.0.3", "--routers", "a=127.0.0.1"), restore.ChecksSQL+` \gexec`)
	})
	t.Run("where the WAL shows that they differed", func(t *testing.T) {
		conn := restored(t, at, 0, at.Sub(before))
		ask := func(sql string) error { _, err := conn.Exec(t.Context(), sql); return err }
		require.ErrorContains(t, ask("TABLE codes"), "broken a constraint of public.codes")
		require.NoError(t, ask("TABLE notes"))
		require.Equal(t, "23505", pgsql.State(ask("SELECT zoneproof.check_constraints('codes')")))
		for _, sql := range []string{
			"SET zoneproof.use_unchecked = on", fmt.Sprint("DELETE FROM codes WHERE id = ", ids[1][0]), "RESET zoneproof.use_unchecked",
			"SELECT zoneproof.check_constraints('codes')", "SELECT zoneproof.check_constraints('uses')", "INSERT INTO uses VALUES (1, 'vip')",
		} {
			require.NoError(t, ask(sql), sql)
		}
		require.Equal(t, ids[0], readNumbers(t, conn, "SELECT id FROM codes"))
	})
	t.Run("with no commit across shards near the moment", func(t *testing.T) {
		o.write(int(ids[0][0]))
		quiet := o.write(int(ids[1][0]))
		time.Sleep(time.Until(quiet.Add(31 * time.Second))) // a plan reads back for 30 s, and to the chunk before that
		before, at := pass(0, 1)
		_, err := restored(t, at, at.Sub(before), 0).Exec(t.Context(), "SELECT id FROM codes")
		require.ErrorContains(t, err, "broken a constraint of public.codes")
	})
	t.Run("dev up runs them under a stored isolation level", func(t *testing.T) {
		o.exec("ALTER DATABASE zoneproof SET default_transaction_isolation = serializable")
		conn := devUp(t, time.Now())
		require.Equal(t, ids[1], readNumbers(t, conn, fmt.Sprint("SELECT id FROM codes WHERE id = ", ids[1][0])))
	})
}
