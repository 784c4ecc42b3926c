package libraries_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/router/admin"
)

// Each PostgreSQL looks for a library in its own node's folder, which is its file 3, and then among all but that of bloom.
func TestASeatThatLacksAnExtension(t *testing.T) {
	found, err := exec.CommandContext(t.Context(), filepath.Join(pgtest.Bin(t), "pg_config"), "--pkglibdir").Output()
	require.NoError(t, err)
	stock := strings.TrimSpace(string(found))
	others, err := os.MkdirTemp("", "libraries")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(others) })
	require.NoError(t, os.Chmod(others, 0o755))
	all, err := os.ReadDir(stock)
	require.NoError(t, err)
	for _, file := range all {
		if file.Name() != "bloom.so" {
			require.NoError(t, os.Symlink(filepath.Join(stock, file.Name()), filepath.Join(others, file.Name())))
		}
	}
	c := cluster{devtest.Start(t, dev.Options{Shards: 1, Routers: 3, Settings: map[string]string{
		"dynamic_library_path": "/proc/self/fd/3:" + others, "zoneproof.allowed_extensions": "earthdistance",
	}}), t}
	install := func(seat dev.Process) {
		require.NoError(t, os.Symlink(filepath.Join(stock, "bloom.so"), filepath.Join(seat.DataDir, "postgres", "bloom.so")))
	}
	await := func(state health.State, why string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			status, err := admin.Remote(c.URL(0)).Status(c.t.Context())
			require.NoError(t, err)
			require.Equal(t, state, status.Shards[0].State)
			require.Contains(t, status.Shards[0].Why, why)
		}, patience, poll)
	}
	c.Steady()
	primary, replicas := c.Primary(0), c.Replicas(0)
	install(primary)
	install(replicas[0])
	c.do(c.Connect(0), `CREATE DOMAIN mine AS int; CREATE EXTENSION earthdistance CASCADE; CREATE EXTENSION bloom;
		CREATE TABLE seats (n int); CREATE INDEX ON seats USING bloom (n); INSERT INTO seats VALUES (1)`)
	_, err = c.Connect(0).Exec(t.Context(), "CREATE EXTENSION dblink")
	require.ErrorContains(t, err, "42501")

	await(health.Degraded, replicas[1].Name+": it cannot load an extension")
	for router := range c.URLs() {
		conn := c.Connect(router)
		c.do(conn, "SET zoneproof.read_from = 'replica'")
		c.do(conn, "SELECT FROM seats WHERE n = 1")
	}
	_, err = c.Connect(0).Exec(t.Context(), "SELECT zoneproof.switchover(0, '"+replicas[1].Zone+"')")
	require.Error(t, err)
	c.Kill(primary.Name)
	require.Eventually(t, func() bool { return c.PrimaryAfter(0, primary.Epoch).Name == replicas[0].Name }, patience, poll)
	c.insist("INSERT INTO seats VALUES (2)")

	c.Start(primary.Name)
	install(replicas[1])
	await(health.Whole, "")
}
