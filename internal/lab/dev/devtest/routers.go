package devtest

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/observe"
)

// RouterMetrics returns the page of metrics that a router serves.
func (c *Shared) RouterMetrics(router int) (string, error) {
	return Metrics(c.Process(fmt.Sprint("router:", router)))
}

// Metrics returns those of a router or a node.
func Metrics(process dev.Process) (string, error) {
	address := netip.MustParseAddrPort(process.Address)
	response, err := http.Get("http://" + netip.AddrPortFrom(address.Addr(), address.Port()+observe.PortOffset).String() + "/metrics")
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	return string(metrics), err
}

// AwaitWritable waits until a router admits requests for a shard. It hears of a new primary a little
// after PrimaryAfter does, and until then it refuses them at once if the outage has been long.
func (c *Shared) AwaitWritable(router, shard int) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		metrics, err := c.RouterMetrics(router)
		require.NoError(t, err)
		require.Contains(t, metrics, fmt.Sprintf(`zoneproof_router_shard_writable{shard="%d"} 1`, shard))
		conn, err := pgconn.Connect(c.t.Context(), c.URL(router)) // it may still count as cut off
		require.NoError(t, err)
		require.NoError(t, conn.Close(c.t.Context()))
	}, 2*time.Minute, 10*time.Millisecond)
}
