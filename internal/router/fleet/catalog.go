package fleet

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/disk"
	"zoneproof/internal/wire"
)

const (
	catalogFile   = "catalog.json"
	catalogFormat = 1
	fetchTimeout  = 2 * time.Second
	// newsWait is how long after a version is announced anyone waits for it.
	newsWait = 500 * time.Millisecond
)

type keptCatalog struct {
	Format  int              `json:"format"`
	Cluster string           `json:"cluster"`
	Catalog *catalog.Catalog `json:"catalog"`
}

type catalogs struct {
	held atomic.Pointer[heldCatalog]
	// announced is the highest version in any status, and due is when it should be held.
	announced atomic.Uint64
	due       atomic.Pointer[time.Time]
	// revision is the highest in any status.
	revision atomic.Uint64
	// news wakes followCatalog.
	news    chan struct{}
	fetches singleflight.Group
}

type heldCatalog struct {
	catalog  *catalog.Catalog // nil until there is one
	replaced chan struct{}
	fromDisk bool
}

func (h *heldCatalog) atLeast(version uint64) bool {
	return h.catalog != nil && h.catalog.Version >= version
}

// covers reports whether a catalog of this version and revision would say nothing new.
func (h *heldCatalog) covers(version uint64, revision int) bool {
	return h.atLeast(version+1) || (h.atLeast(version) && h.catalog.Revision >= revision)
}

func (c *catalogs) announce(status *wire.Status) {
	if status.Catalog > c.announced.Load() {
		c.due.Store(new(time.Now().Add(newsWait)))
		raise(&c.announced, status.Catalog)
		chans.Signal(c.news)
	}
	if revision := uint64(status.Revision); revision > c.revision.Load() {
		raise(&c.revision, revision)
		chans.Signal(c.news)
	}
}

// offer adopts a catalog if it is newer.
func (c *catalogs) offer(offered *catalog.Catalog) {
	for offered != nil {
		old := c.held.Load()
		if old.covers(offered.Version, offered.Revision) {
			return
		}
		if c.held.CompareAndSwap(old, &heldCatalog{catalog: offered, replaced: make(chan struct{})}) {
			close(old.replaced)
			chans.Signal(c.news) // it may be of an earlier revision
		}
	}
}

// Catalog returns the newest version that the router holds. It is nil only until
// a router with a new disk has reached a node.
func (f *Fleet) Catalog() *catalog.Catalog { return f.catalogs.held.Load().catalog }

// LatestCatalog is Catalog, after a short wait if a newer one is on its way.
func (f *Fleet) LatestCatalog(ctx context.Context) *catalog.Catalog {
	c := &f.catalogs
	if held := c.held.Load(); !held.atLeast(c.announced.Load()) {
		chans.SleepUnless(ctx, time.Until(*c.due.Load()), held.replaced)
	}
	return f.Catalog()
}

// CatalogAfter is Catalog, for a caller that has reason to think a version stale.
// Unless the router holds a newer one already, it asks the shard's primary. The
// result may still be no newer: the shard may be behind, or may not have answered.
func (f *Fleet) CatalogAfter(ctx context.Context, shard int, stale uint64) *catalog.Catalog {
	fetch := func() (any, error) {
		ctx, cancel := context.WithTimeout(f.life, fetchTimeout)
		defer cancel()
		answer, err := f.shards[shard].askPrimary(ctx, wire.Call{Catalog: &wire.GetCatalog{}})
		f.catalogs.offer(answer.Catalog)
		return nil, err
	}
	// Callers share a fetch. The first may have begun too early; the second can't have.
	for range 2 {
		held := f.catalogs.held.Load()
		if held.atLeast(stale + 1) {
			break
		}
		select {
		case result := <-f.catalogs.fetches.DoChan(strconv.Itoa(shard), fetch):
			if result.Err != nil || !result.Shared {
				return f.Catalog()
			}
		case <-held.replaced:
		case <-ctx.Done():
			return f.Catalog()
		}
	}
	return f.Catalog()
}

// followCatalog fetches the first catalog, and each that a node announces.
func (f *Fleet) followCatalog(ctx context.Context) {
	c := &f.catalogs
	for failures := 0; ctx.Err() == nil; {
		if held := c.held.Load(); held.atLeast(c.announced.Load()) && uint64(held.catalog.Revision) >= c.revision.Load() {
			failures = 0
			select {
			case <-c.news:
			case <-ctx.Done():
			}
			continue
		}
		if failures > 0 {
			chans.SleepUnless(ctx, backoff(failures, retryLimit), c.news)
		}
		failures++
		if l := f.catalogSource(); l != nil {
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			answer, _ := l.call(ctx, wire.Call{Catalog: &wire.GetCatalog{}}, nil) // another node is tried next
			cancel()
			c.offer(answer.Catalog)
		}
	}
}

// catalogSource picks at random among the nodes that have a newer catalog and
// serve reads, or returns nil.
func (f *Fleet) catalogSource() *nodeLink {
	held := f.catalogs.held.Load()
	var sources []*nodeLink
	for _, s := range f.shards {
		v := s.view.Load()
		for zone, l := range v.links {
			if status := &v.statuses[zone]; l != nil && (l == v.primary || status.Fresh) && !held.covers(status.Catalog, status.Revision) {
				sources = append(sources, l)
			}
		}
	}
	if len(sources) == 0 {
		return nil
	}
	return sources[rand.IntN(len(sources))]
}

func (f *Fleet) catalogPath() string { return filepath.Join(f.config.DataDir, catalogFile) }

// loadCatalog lets a router that restarts with every shard down admit operators.
func (f *Fleet) loadCatalog() {
	var kept keptCatalog
	err := disk.ReadJSON(f.catalogPath(), catalogFormat, &kept)
	if err == nil && kept.Cluster != f.Topology().Cluster {
		err = errors.New("it is another cluster's")
	}
	if err != nil {
		kept.Catalog = nil
		if !errors.Is(err, fs.ErrNotExist) {
			f.config.Log.Warn("ignoring the catalog on disk", "err", err)
		}
	}
	f.catalogs.due.Store(new(time.Now().Add(newsWait)))
	f.catalogs.news = make(chan struct{}, 1)
	f.catalogs.held.Store(&heldCatalog{catalog: kept.Catalog, replaced: make(chan struct{}), fromDisk: true})
}

// keepCatalog saves each new version, where a slow disk delays no request.
func (f *Fleet) keepCatalog(ctx context.Context) {
	for {
		held := f.catalogs.held.Load()
		if !held.fromDisk {
			kept := keptCatalog{Format: catalogFormat, Cluster: f.Topology().Cluster, Catalog: held.catalog}
			if err := disk.WriteJSON(f.catalogPath(), kept); err != nil {
				f.config.Log.Warn("cannot keep the catalog", "err", err)
			}
		}
		select {
		case <-held.replaced:
		case <-ctx.Done():
			return
		}
	}
}
