package control_test

import (
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/provision"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

func TestRoutersAreReplaced(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 1})
	ctx := t.Context()
	connect := func(t require.TestingT, url string) *pgx.Conn {
		conn, err := pgx.Connect(ctx, url)
		require.NoError(t, err)
		return conn
	}
	kept, other := connect(t, s.URLs[0]), connect(t, s.URLs[2])
	defer func() { _, _ = kept.Close(ctx), other.Close(ctx) }()
	isListed := func(t require.TestingT) (listed bool) {
		require.NoError(t, other.QueryRow(ctx, "SELECT count(*) = 1 FROM pg_stat_activity WHERE pid = $1", kept.PgConn().PID()).Scan(&listed))
		return listed
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.True(t, isListed(t)) }, controltest.Patience, tick)

	added := addMachine(s, 0, 9, 0, "--router")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := controltest.Operate(s.Binary, filepath.Join(s.Dir, provision.OperatorDir), "machine", "retire", s.Machine(0, controltest.RouterMachine))
		require.NoError(t, err)
	}, controltest.Patience, tick, "it is refused until the successor is ready")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		conn, err := pgx.Connect(ctx, s.URLs[0])
		if err == nil {
			_ = conn.Close(ctx)
		}
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	}, controltest.Patience, tick, "the old router takes no clients")

	t.Run("a retired router's client", func(t *testing.T) {
		// The router that lists it may not have the new topology yet.
		for deadline := time.Now().Add(controltest.Patience); isListed(t) && time.Now().Before(deadline); {
			time.Sleep(tick)
		}
		require.NoError(t, kept.Ping(ctx))
		knownbug.Expect(t, "retired-routers-clients-are-unseen", terse.Choose(isListed(t), nil, errors.New("it is not listed")), "not listed")
	})
	t.Run("a new door's routers", func(t *testing.T) {
		folder := filepath.Join(t.TempDir(), "door")
		s.Run("door", "init", "--dir", s.Dir, "--out", folder)
		written, err := topology.Read(filepath.Join(folder, topology.File))
		require.NoError(t, err)
		require.NotNil(t, written.Machine(added))
		require.True(t, written.Retired(0))
	})
	t.Run("a successor that cannot start", func(t *testing.T) {
		stuck := listMachine(s, 1, 9, 0, "--router")
		routers := s.Await("its router is listed", func(status *api.Status) bool { return status.Topology.Machine(stuck) != nil }).Topology.Routers
		port, err := net.Listen("tcp", routers[len(routers)-1].Address)
		require.NoError(t, err)
		defer func() { _ = port.Close() }()
		s.Start(topology.HostName(stuck))
		s.Await("its host answers", func(status *api.Status) bool { return status.Answering[stuck] })
		require.Contains(t, s.Refused("machine", "retire", s.Machine(1, controltest.RouterMachine)), "no other router of zone b answers")
	})
}
