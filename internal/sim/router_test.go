package sim

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/router/session"
	"zoneproof/internal/topology"
)

var (
	silent = slog.New(slog.DiscardHandler)
	owner  = provision.Owner{Name: "shop", Password: "secret"}
)

func theCatalog(t *testing.T) *catalog.Catalog {
	verifier, err := owner.Verifier()
	require.NoError(t, err)
	return &catalog.Catalog{
		Version: 1, Revision: schema.Revision, Database: "sim", Schemas: []string{"public"}, Roles: []catalog.Role{{Name: owner.Name, Verifier: verifier}},
		Groups:    []catalog.Group{{Name: "pg_database_owner", Members: []string{owner.Name}}},
		Relations: []catalog.Relation{{Schema: "public", Name: "t", Kind: catalog.Table, Columns: []string{"k", "list"}, Key: "k", KeyType: catalog.IntegerKey}},
	}
}

// router is one run of the real one, from its clients' protocol to its links.
type router struct {
	*place
	world   *world
	zone    topology.Zone
	clients listener
	ctx     context.Context
	// end is its death, and stop a SIGTERM.
	end, stop context.CancelFunc

	mu sync.Mutex
	// nodesEnds are its links, as the nodes have them.
	nodesEnds []net.Conn
}

func (w *world) newRouter(name string) *router {
	r := &router{place: &place{name}, world: w}
	r.ctx, r.end = context.WithCancel(w.ctx)
	r.clients.waiting = make(chan net.Conn, 64)
	r.clients.ctx, r.clients.stop = context.WithCancel(r.ctx)
	return r
}

func (w *world) startRouter(zone topology.Zone) {
	r := w.newRouter(topology.RouterName(int(zone)))
	serving, stop := context.WithCancel(r.ctx)
	r.zone, r.stop = zone, stop
	identity, err := w.authority.Issue(r.name)
	require.NoError(w.t, err)
	dir, store := w.store()
	nodes := fleet.New(fleet.Config{Topology: store, Zone: zone, DataDir: dir, Dial: r.dial, Log: silent})
	config := frontend.Config{Identity: identity, Cluster: nodes, Index: int(zone), Ready: func() error { return nil }, Log: silent}
	config.Doors = &frontend.DoorConfig{Cluster: nodes, Now: time.Now, Fading: nodes.Fading, Hears: nodes.Hears, Zones: nodes.Zones}
	w.running.Go(func() { nodes.Run(r.ctx) })
	w.running.Go(func() {
		frontend.Serve(serving, r.clients, config, session.NewServer(nodes, new(activity.Registry)).Serve)
	})
	w.change(func() { w.routers[zone] = r })
}

func (w *world) router(zone topology.Zone) (r *router) {
	w.change(func() { r = w.routers[zone] })
	return r
}

// kill lets no further packet leave it.
func (r *router) kill() {
	r.world.change(func() { r.world.cut[r.place] = true })
	r.end()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.nodesEnds {
		_ = conn.Close()
	}
}

func (r *router) dial(ctx context.Context, _, name string, _ link.Purpose) (net.Conn, error) {
	for _, s := range r.world.shards {
		for _, n := range s.nodes {
			if n.name == name {
				return r.dialNode(ctx, n)
			}
		}
	}
	return nil, fmt.Errorf("there is no %s", name)
}

func (r *router) dialNode(ctx context.Context, n *node) (net.Conn, error) {
	route := r.world.route(r.place, n.place)
	for delay, open := route(); !chans.Sleep(ctx, delay) || !open; delay, open = route() {
		if !chans.Sleep(ctx, resend) {
			return nil, ctx.Err()
		}
	}
	ours, theirs := r.world.connectEachWay(route, r.world.route(n.place, r.place))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodesEnds = append(r.nodesEnds, theirs)
	r.world.spawn(func(ctx context.Context) { n.handle(ctx, theirs, r.zone) })
	return ours, nil
}

// logIn is a client's, which is never cut off from its router.
func (r *router) logIn() (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(fmt.Sprintf("host=127.0.0.1 dbname=sim sslmode=disable user=%s password=%s", owner.Name, owner.Password))
	if err != nil {
		return nil, err
	}
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := r.world.connect(func() (time.Duration, bool) { return 50 * time.Microsecond, r.ctx.Err() == nil })
		r.clients.waiting <- theirs
		return ours, nil
	}
	return pgconn.ConnectConfig(r.ctx, config)
}
