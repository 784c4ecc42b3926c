package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/creds"
	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
)

const shards, keysPerShard = 3, 2

// place is a process on the network.
type place struct{ name string }

// world is one run's cluster.
type world struct {
	t         *testing.T
	ctx       context.Context
	running   sync.WaitGroup
	began     time.Time
	topology  *topology.Topology
	catalog   *catalog.Catalog
	shards    [shards]*shard
	keys      []int
	authority *creds.Identity
	// door, if set, is what clients connect to.
	door *router
	// workload is what each client does again and again.
	workload func(*client)
	// hiccup is the longest that anything takes with no fault.
	hiccup time.Duration

	mu      sync.Mutex
	jitter  *rand.Rand
	routers [topology.Zones]*router
	// A place that is cut reaches no other. Trouble has what is wrong with the link from one place to another.
	cut     map[*place]bool
	trouble map[[2]*place]trouble
	trace   strings.Builder
}

type trouble struct {
	delay time.Duration
	// A cut stops both directions, and mute only the one.
	cut, mute bool
}

func newWorld(ctx context.Context, t *testing.T, seed uint64) *world {
	w := &world{
		t: t, ctx: ctx, began: time.Now(), catalog: theCatalog(t), jitter: rand.New(rand.NewPCG(seed, 0)),
		topology: &topology.Topology{Format: topology.Format, Cluster: "sim", Version: 1, Zones: [3]string{"a", "b", "c"}},
		cut:      map[*place]bool{}, trouble: map[[2]*place]trouble{},
	}
	var err error
	w.authority, err = creds.NewAuthority("sim")
	require.NoError(t, err)
	w.hiccup = 10 * time.Millisecond << w.jitter.IntN(3)
	for i := range w.shards {
		s, listed := &shard{world: w, index: i}, topology.Shard{Start: topology.EvenStart(i, shards)}
		for zone := range topology.Zone(topology.Zones) {
			s.nodes[zone] = &node{place: &place{w.topology.NodeName(i, zone)}, world: w, zone: zone, status: replicaStatus, peers: map[uint64]*peer{}}
			s.disks[zone].epoch = 2
			listed.Seats[zone] = topology.Seat{Address: fmt.Sprintf("node%d-%d.test:1", i, zone), Incarnation: 1}
		}
		w.shards[i], w.topology.Shards = s, append(w.topology.Shards, listed)
		s.lead(topology.Zone(i%topology.Zones), 2, nil)
	}
	for key, found := 1, [shards]int{}; len(w.keys) < shards*keysPerShard; key++ {
		if found[w.shardOf(key)]++; found[w.shardOf(key)] <= keysPerShard {
			w.keys = append(w.keys, key)
		}
	}
	for zone := range topology.Zone(topology.Zones) {
		w.startRouter(zone)
	}
	return w
}

func (w *world) store() (dir string, store *topology.Store) {
	dir = w.t.TempDir()
	require.NoError(w.t, w.topology.Write(filepath.Join(dir, topology.File)))
	store, err := topology.OpenStore(dir, dir, silent)
	require.NoError(w.t, err)
	return dir, store
}

func (w *world) shardOf(key int) int {
	return owners.Founding(w.topology).ShardOf(topology.HashInteger(int64(key)))
}

func (w *world) spawn(task func(context.Context)) { w.running.Go(func() { task(w.ctx) }) }

func (w *world) tracef(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fmt.Fprintf(&w.trace, "%12.6f %s\n", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

// draw is mostly under a usual time, and now and then far longer, which is when races show.
func (w *world) draw(usual time.Duration, oneIn int) time.Duration {
	if w.jitter.IntN(oneIn) == 0 {
		usual = w.hiccup
	}
	return upTo(w.jitter, usual)
}

// work takes as long as PostgreSQL might.
func (w *world) work(ctx context.Context) {
	w.mu.Lock()
	took := w.draw(200*time.Microsecond, 12)
	w.mu.Unlock()
	chans.Sleep(ctx, took)
}

func (w *world) route(a, b *place) route {
	return func() (time.Duration, bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		there, back := w.trouble[[2]*place{a, b}], w.trouble[[2]*place{b, a}]
		return 100*time.Microsecond + w.draw(100*time.Microsecond, 400) + there.delay + back.delay, !w.cut[a] && !w.cut[b] && !there.cut && !back.cut && !there.mute
	}
}

// change alters the network.
func (w *world) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}
