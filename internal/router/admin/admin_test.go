package admin_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/health"
	"zoneproof/internal/link"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

var owner, buyer = acting(catalog.Role{Name: "owner"}), acting(catalog.Role{Name: "buyer"})

func acting(login catalog.Role) catalog.Acting {
	rights, _ := new(fake).Catalog().Acting(login, catalog.Role{}) // only a role that is set can fail
	return rights
}

// fake is a fleet whose shards start whole, in epoch 2, and led from zone a.
type fake struct {
	topology topology.Topology
	// reports overrides some nodes'. One that is nil never answers.
	reports map[string]*wire.Report
	onCall  func(wire.Call) wire.Answer

	mu      sync.Mutex
	shards  []fleet.Shard
	changed chan struct{}
}

func newFake(shards int) *fake {
	f := &fake{changed: make(chan struct{}), reports: map[string]*wire.Report{}}
	f.topology = topology.Topology{Cluster: "test", Version: 1, Zones: [3]string{"a", "b", "c"}, Shards: make([]topology.Shard, shards)}
	for range shards {
		f.shards = append(f.shards, fleet.Shard{Epoch: 2, Led: true, Admitting: true})
	}
	return f
}

func (f *fake) Topology() *topology.Topology { return &f.topology }
func (*fake) Zone() topology.Zone            { return 0 }
func (*fake) Contact() context.Context       { return context.Background() }

func (*fake) Failovers() []fleet.Failover {
	return []fleet.Failover{{At: time.Unix(0, 0), Shard: 3, From: "b", To: "a", Epoch: 2, Planned: true, Stall: 80 * time.Millisecond}}
}

func (*fake) Catalog() *catalog.Catalog {
	return &catalog.Catalog{Version: 4, Roles: []catalog.Role{{Name: "owner", Operator: true}, {Name: "buyer"}}}
}

func (f *fake) Shard(index int) fleet.Shard {
	f.mu.Lock()
	defer f.mu.Unlock()
	shard := f.shards[index]
	shard.Changed = f.changed
	return shard
}

func (f *fake) set(index int, shard fleet.Shard) {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.changed)
	f.shards[index], f.changed = shard, make(chan struct{})
}

func (f *fake) Call(ctx context.Context, shard int, zone topology.Zone, call wire.Call) (wire.Answer, error) {
	report, given := f.reports[f.topology.NodeName(shard, zone)]
	switch {
	case given && report == nil:
		<-ctx.Done()
		return wire.Answer{}, ctx.Err()
	case call.Inspect == nil:
		return f.onCall(call), nil
	case given:
	case zone == 0:
		report = &wire.Report{Role: wire.Primary, Epoch: 2, Whole: true}
	default:
		report = &wire.Report{Role: wire.Replica, Epoch: 2, CaughtUp: true}
	}
	return wire.Answer{Report: report}, nil
}

// DialRouter reaches a router whose clock is a minute behind.
func (*fake) DialRouter(context.Context, int, link.Purpose) (net.Conn, error) {
	near, far := net.Pipe()
	desk := question.Desk{}
	question.Topic[struct{}, time.Time]("clock").Handle(desk, func(context.Context, struct{}) time.Time { return time.Now().Add(-time.Minute) })
	go func() { _ = desk.Serve(context.Background(), far) }() // the status shows whether it did
	return near, nil
}

func TestStatusNamesTheClocksThatDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(2)
		f.topology.Routers = make([]topology.Router, 1)
		for name, ahead := range map[string]time.Duration{"node:0b": 0, "node:0c": 0, "node:1b": 3 * time.Second, "node:1c": 200 * time.Millisecond, "node:1a": 0} {
			f.reports[name] = &wire.Report{Role: wire.Replica, Clock: time.Now().Add(ahead).UnixMicro()}
		}
		text, err := admin.Status(t.Context(), f, owner)
		require.NoError(t, err)
		var cluster health.Cluster
		require.NoError(t, json.Unmarshal([]byte(text), &cluster))
		var table strings.Builder
		require.NoError(t, cluster.WriteTable(&table, false))
		require.Contains(t, table.String(), "\nClocks:  router:0 is 1m0s behind, node:1b is 3s ahead; set each")
	})
}

func code(_ string, err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return fmt.Sprint(err)
}

func TestStatusSaysWhyAndWhatWouldEndIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(256)
		f.reports["node:7c"] = nil
		f.set(200, fleet.Shard{Epoch: 5, Buffered: 12})
		f.reports["node:200a"], f.reports["node:200c"] = nil, nil
		f.reports["node:200b"] = &wire.Report{Role: wire.Replica, Staleness: 3 * time.Second, Why: "it needs a second vote"}

		text, err := admin.Status(t.Context(), f, owner)
		require.NoError(t, err)
		var cluster health.Cluster
		require.NoError(t, json.Unmarshal([]byte(text), &cluster))
		var table strings.Builder
		require.NoError(t, cluster.WriteTable(&table, false))
		require.Equal(t, `Cluster test, topology 1, catalog 4
Router:  zone a, 12 requests buffered
Shards:  254 whole, 1 degraded, 1 refusing writes
Zone a:  255 primary, 0 replica, 0 joining, 1 down
Zone b:  0 primary, 256 replica, 0 joining, 0 down
Zone c:  0 primary, 254 replica, 0 joining, 2 down
Reboots: one of node:7a, node:7b would stop its shard until a vouch

SHARD  STATE            EPOCH  BUFFERED  LAG  ZONE a   ZONE b            ZONE c
200    refusing writes  5      12        3s   down     replica (behind)  down
7      degraded         2      0         0s   primary  replica           down

Shard 200 is refusing writes: no primary; node:200a is down; node:200b: it needs a second vote; node:200c is down.
  Remedy: start or reconnect node:200a or node:200c.

Shard 7 is degraded: node:7c is down.
  Remedy: start or reconnect node:7c.

254 shards are not listed: --all lists every shard.

FAILOVER              SHARD  FROM  TO  EPOCH  PLANNED  STALL
1970-01-01T00:00:00Z  3      b     a   2      true     80ms
`, table.String())

		require.NoError(t, cluster.WriteTable(&table, true))
		require.Contains(t, table.String(), "\n255    whole")
	})
}

func TestArgumentsAndPermissions(t *testing.T) {
	f, ctx := newFake(2), t.Context()
	revoked := acting(catalog.Role{Name: "buyer", Operator: true})
	require.Equal(t, "42501", code(admin.Status(ctx, f, revoked)))
	require.Equal(t, "42501", code(admin.Switchover(ctx, f, buyer, 0, "")))
	require.Equal(t, "42501", code(admin.Vouch(ctx, f, buyer, 0, "a")))
	require.Equal(t, "22023", code(admin.Switchover(ctx, f, owner, 2, "")))
	require.Equal(t, "22023", code(admin.Switchover(ctx, f, owner, 0, "d")))
	require.Equal(t, "22023", code(admin.Vouch(ctx, f, owner, -1, "a")))
	require.Equal(t, "22023", code(admin.Vouch(ctx, f, owner, 0, "")))
}

func TestSwitchover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := newFake(1), t.Context()
		result, err := admin.Switchover(ctx, f, owner, 0, "a")
		require.NoError(t, err)
		require.Contains(t, result, "already")

		f.onCall = func(wire.Call) wire.Answer { return wire.Answer{Error: "a transaction is still open"} }
		_, err = admin.Switchover(ctx, f, owner, 0, "")
		require.ErrorContains(t, err, "keeps its primary: a transaction is still open")

		f.onCall = func(call wire.Call) wire.Answer {
			next := fleet.Shard{Epoch: call.Switchover.Epoch + 1, Led: true, Primary: 2}
			f.set(0, next)
			next.Admitting = true
			time.AfterFunc(time.Second, func() { f.set(0, next) })
			return wire.Answer{}
		}
		result, err = admin.Switchover(ctx, f, owner, 0, "c")
		require.NoError(t, err)
		require.Equal(t, "shard 0 moved from zone a to zone c (epoch 3)", result)
		require.True(t, f.Shard(0).Admitting)

		_, err = admin.Switchover(ctx, f, owner, 0, "b")
		require.ErrorContains(t, err, "zone c won")

		f.onCall = func(wire.Call) wire.Answer { return wire.Answer{} }
		require.Equal(t, "08007", code(admin.Switchover(ctx, f, owner, 0, "b")), "no successor came")
	})
}

func TestVouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(1)
		f.reports["node:0c"] = nil
		require.Equal(t, "55000", code(admin.Vouch(t.Context(), f, owner, 0, "c")))

		f.onCall = func(wire.Call) wire.Answer { return wire.Answer{Error: "its disk is empty"} }
		_, err := admin.Vouch(t.Context(), f, owner, 0, "b")
		require.ErrorContains(t, err, "node:0b refused: its disk is empty")

		f.onCall = func(wire.Call) wire.Answer { return wire.Answer{} }
		_, err = admin.Vouch(t.Context(), f, owner, 0, "b")
		require.NoError(t, err)
	})
}
