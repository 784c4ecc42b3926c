package frontdoor_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/frontdoor"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

// mockRouter answers checks as told, and tells each client its index.
type mockRouter struct {
	net.Listener
	status, weight atomic.Int32
}

func (m *mockRouter) serve(index int) {
	for {
		conn, err := m.Accept()
		if err != nil {
			return
		}
		go func() {
			defer func() { _ = conn.Close() }()
			switch first, _ := bufio.NewReader(conn).ReadByte(); first {
			case 'G':
				fmt.Fprintf(conn, "HTTP/1.0 %d\r\n\r\n", m.status.Load())
			case 'l':
				fmt.Fprintf(conn, "%d%%\n", m.weight.Load())
			default:
				fmt.Fprint(conn, index)
			}
		}()
	}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// frontMocks runs zone a's front door before the mocks, which go to the zones in turn.
func frontMocks(t *testing.T, mocks []mockRouter) (reached func() string, await func(string)) {
	var routers []topology.Router
	for i := range mocks {
		m := &mocks[i]
		m.Listener = listen(t)
		m.status.Store(200)
		m.weight.Store(100)
		go m.serve(i)
		routers = append(routers, topology.Router{Zone: topology.Zone(i % topology.Zones), Address: m.Addr().String()})
	}
	top, err := provision.NewTopology([3]string{"a", "b", "c"}, 1, func(_ int, zone topology.Zone) string { return fmt.Sprint("node:", 1+zone) }, routers)
	require.NoError(t, err)
	require.ErrorContains(t, frontdoor.Write(io.Discard, top, "d"), `no zone "d"`)
	dir := t.TempDir()
	require.NoError(t, provision.WriteFrontDoors(dir, top))

	haproxy, err := dev.FindHAProxy()
	require.NoError(t, err)
	free := listen(t)
	require.NoError(t, free.Close())
	address := free.Addr().String()
	cmd := exec.CommandContext(t.Context(), haproxy, "-db", "-f", provision.FrontDoorFile(dir, "a"))
	cmd.Env, cmd.Stderr = append(os.Environ(), frontdoor.AddressVariable+"="+address), t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })

	// reached lists the routers that a hundred clients get, with a "!" if any got none.
	reached = func() string {
		var indexes []string
		for range 100 {
			var answer []byte
			if conn, err := net.Dial("tcp", address); err == nil {
				answer, _ = io.ReadAll(conn)
				_ = conn.Close()
			}
			indexes = append(indexes, max(string(answer), "!"))
		}
		slices.Sort(indexes)
		return strings.Join(slices.Compact(indexes), "")
	}
	return reached, func(want string) {
		require.Eventually(t, func() bool { return reached() == want }, patience, often, "routers %s", want)
	}
}

func TestOneRouterOfSeveralInAZoneIsGivenUpAndTakenBack(t *testing.T) {
	var mocks [7]mockRouter
	_, await := frontMocks(t, mocks[:])
	await("036")
	mocks[3].status.Store(503)
	await("06")
	mocks[3].status.Store(200)
	await("036")
}

func TestAZonesFrontDoorPrefersItsOwnRoutersWhileTheyHaveRoom(t *testing.T) {
	var mocks [4]mockRouter
	reached, await := frontMocks(t, mocks[:])
	await("03")
	mocks[0].weight.Store(40)
	await("3")
	mocks[3].status.Store(503)
	await("012") // a router with no room still takes a few
	mocks[1].weight.Store(0)
	await("02")

	t.Log("a router's death fails no connection, even before it is noticed")
	mocks[3].status.Store(200)
	await("3")
	require.NoError(t, mocks[3].Close())
	require.Contains(t, []string{"2", "02"}, reached())
}
