package router

import (
	"context"
	"io"

	"zoneproof/internal/config"
	"zoneproof/internal/link"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/topology"
)

// passCancel gives the body of a CancelRequest to another router, and waits until
// that has acted. As with any cancel, nobody hears of a failure.
func passCancel(ctx context.Context, p *config.Process, router int, request []byte) {
	t, _ := p.Topology.Current()
	if router >= len(t.Routers) {
		return
	}
	conn, err := p.Endpoint.Dial(ctx, t.Routers[router].Address, topology.RouterName(router), frontend.CancelPurpose)
	if err != nil {
		p.Log.Debug("cannot pass on a cancel request", "err", err)
		return
	}
	defer link.CloseWith(ctx, conn)()
	if _, err := conn.Write(append([]byte{byte(len(request))}, request...)); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}
