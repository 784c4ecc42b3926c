package activity

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
)

// oneRouter is a cluster whose only router answers at this desk.
type oneRouter struct{ question.Desk }

func (oneRouter) Topology() *topology.Topology {
	return &topology.Topology{Routers: make([]topology.Router, 1)}
}

func (r oneRouter) DialRouter(ctx context.Context, _ int, _ link.Purpose) (net.Conn, error) {
	near, far := net.Pipe()
	go func() { _ = r.Serve(ctx, far) }() // the asker sees a failure
	return near, nil
}

func TestAListWarnsOfAProcessThatGivesNoAnswer(t *testing.T) {
	for name, dial := range map[string]func() ([]net.Conn, bool){
		"of an earlier release": func() ([]net.Conn, bool) { return nil, true },
		"paused": func() ([]net.Conn, bool) {
			near, _ := net.Pipe()
			return []net.Conn{near}, false
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			router := oneRouter{question.Desk{}}
			(&Registry{DialSiblings: dial}).Answer(router.Desk, nil)
			rows, silent := List(t.Context(), router, Viewer{})
			require.Empty(t, rows, name)
			require.Equal(t, []string{"the other process of router:0"}, silent, name)
		})
	}
}
