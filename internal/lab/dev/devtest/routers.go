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

	"zoneproof/internal/observe"
)

// AwaitWritable waits until a router admits requests for a shard. It hears of a new primary a little
// after PrimaryAfter does, and until then it refuses them at once if the outage has been long.
func (c *Cluster) AwaitWritable(router, shard int) {
	c.t.Helper()
	address := netip.MustParseAddrPort(c.Process(fmt.Sprint("router:", router)).Address)
	url := "http://" + netip.AddrPortFrom(address.Addr(), address.Port()+observe.PortOffset).String() + "/metrics"
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		response, err := http.Get(url)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(metrics), fmt.Sprintf(`zoneproof_router_shard_writable{shard="%d"} 1`, shard))
		conn, err := pgconn.Connect(c.t.Context(), c.URL(router)) // it may still count as cut off
		require.NoError(t, err)
		require.NoError(t, conn.Close(c.t.Context()))
	}, 2*time.Minute, 10*time.Millisecond)
}
