package admin_test

import (
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/admin"
)

func TestCommandsOnARealCluster(t *testing.T) {
	t.Parallel()
	c, binary := devtest.Start(t, dev.Options{}), devtest.Binary(t)
	run := func(t require.TestingT, args ...string) []byte {
		out, err := exec.Command(binary, append(args, "--url", c.URL(0))...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return out
	}
	status := func(t require.TestingT) (cluster health.Cluster) {
		require.NoError(t, json.Unmarshal(run(t, "status", "--json"), &cluster))
		return cluster
	}

	for _, zone := range []string{"c", "b", "b"} {
		c.Steady()
		run(t, "switchover", "--shard", "0", "--to", zone)
		require.Equal(t, zone, status(t).Shards[0].Primary)
	}

	c.Kill("zone:b", "zone:c", "router:0")
	c.Start("router:0")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Contains(t, string(run(t, "status")), "Shard 0 is refusing writes: no primary")
		require.True(t, status(t).Router.CutOff)
	}, time.Minute, 100*time.Millisecond)
	_, err := pgconn.Connect(t.Context(), c.URL(0))
	require.Equal(t, "57P03", code("", err))
}

func TestCommandsIgnoreAStoredIsolationLevel(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady()
	_, err := c.Connect(0).Exec(t.Context(), "ALTER DATABASE zoneproof SET default_transaction_isolation = serializable")
	require.NoError(t, err)
	shards, _, err := admin.Remote(c.URL(0)).Joined(t.Context())
	require.NoError(t, err)
	require.Equal(t, 2, shards)
}
