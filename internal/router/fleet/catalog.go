package fleet

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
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
	// A whole catalog may take this much longer for each relation.
	fetchPerRelation = time.Millisecond
	// savePause follows the saving of a catalog, once for each of its relations, so that a run of DDL doesn't write each version whole.
	savePause = 200 * time.Microsecond
	// newsWait is how long after a version is announced anyone waits for it.
	newsWait = 500 * time.Millisecond
)

type keptCatalog struct {
	Format  int              `json:"format"`
	Cluster string           `json:"cluster"`
	Catalog *catalog.Catalog `json:"catalog"`
	// Limiting takes the place of Catalog for one with stored settings or limits. A router from before 0.4.0 would ignore those, and so must not find it.
	Limiting *catalog.Catalog `json:"limiting,omitempty"`
}

// catalogs follows the catalog, and keeps it on disk.
type catalogs struct {
	fleet *Fleet
	held  atomic.Pointer[heldCatalog]
	// announced is the highest version in any status, and due is when it should be held.
	announced atomic.Uint64
	due       atomic.Pointer[time.Time]
	// revision is the highest in any status.
	revision atomic.Uint64
	// doubted says that the one held must be read again.
	doubted atomic.Bool
	// doubts counts the times that it was.
	doubts atomic.Uint64
	// trusted is the last one that a node has given, with the doubts from before it was asked for.
	trusted atomic.Pointer[trustedCatalog]
	// overruns counts the fetches that have run out of time since one succeeded.
	overruns atomic.Int32
	// news wakes follow.
	news    chan struct{}
	fetches singleflight.Group
	// counted is told how many shards a catalog has, before that is held.
	counted func(shards int)
}

type heldCatalog struct {
	catalog  *catalog.Catalog // nil until there is one
	replaced chan struct{}
	fromDisk bool
}

type trustedCatalog struct {
	catalog *catalog.Catalog
	doubts  uint64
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

// doubt follows each new primary of shard 0. A vouch may have lost the DDL that the
// router holds, and later DDL may take its version before any router has had that skipped.
func (c *catalogs) doubt() {
	c.doubts.Add(1)
	c.doubted.Store(true)
	chans.Signal(c.news)
}

// contradicts reports whether a catalog of the same version and revision says something else.
func (h *heldCatalog) contradicts(other *catalog.Catalog) bool {
	return h.catalog != nil && h.catalog.Version == other.Version && h.catalog.Revision == other.Revision && !reflect.DeepEqual(h.catalog, other)
}

// offer adopts a catalog if it is newer, or gives the same version another meaning.
func (c *catalogs) offer(offered *catalog.Catalog) {
	for offered != nil {
		old := c.held.Load()
		if old.covers(offered.Version, offered.Revision) && !old.contradicts(offered) {
			return
		}
		if c.counted(offered.Shards); c.held.CompareAndSwap(old, &heldCatalog{catalog: offered, replaced: make(chan struct{})}) {
			close(old.replaced)
			chans.Signal(c.news) // it may be of an earlier revision
		}
	}
}

// fetch asks a node for its catalog, and offers it. Unless is as in [wire.GetCatalog].
// It asks only for the change, if the last one has not been doubted since, and is of the latest revision.
func (c *catalogs) fetch(unless uint64, call func(wire.Call) (wire.Answer, error)) error {
	get, base, doubts := wire.GetCatalog{Unless: unless}, c.trusted.Load(), c.doubts.Load()
	if base != nil && base.doubts == doubts && base.catalog.TakesChanges() && uint64(base.catalog.Revision) >= c.revision.Load() {
		get = wire.GetCatalog{Unless: base.catalog.Version, TakesChange: true}
	}
	answer, err := call(wire.Call{Catalog: &get})
	if err != nil || answer.Unavailable || answer.Error != "" {
		return cmp.Or(err, ErrUnreachable)
	}
	if answer.Catalog = answer.Catalog.Received(); get.TakesChange && answer.Change != nil {
		answer.Catalog = base.catalog.With(answer.Change)
	}
	if c.offer(answer.Catalog); answer.Catalog != nil {
		c.trusted.Store(&trustedCatalog{answer.Catalog, doubts})
	}
	return nil
}

// fetchFrom asks a shard's primary.
func (c *catalogs) fetchFrom(ctx context.Context, s *shard, unless uint64) error {
	return c.fetch(unless, func(call wire.Call) (wire.Answer, error) { return s.askPrimary(ctx, call) })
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
		return nil, f.catalogs.inTime(f.life, func(ctx context.Context) error { return f.catalogs.fetchFrom(ctx, f.shard(shard), 0) })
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

// inTime limits a fetch. The catalog may be far larger than the one held, so each that runs out of time doubles the next one's.
func (c *catalogs) inTime(ctx context.Context, fetch func(context.Context) error) error {
	const mostOverruns = 6
	limit, overruns := fetchTimeout, c.overruns.Load()
	if held := c.held.Load().catalog; held != nil {
		limit += time.Duration(len(held.Relations)) * fetchPerRelation
	}
	ctx, cancel := context.WithTimeout(ctx, limit<<overruns)
	defer cancel()
	err := fetch(ctx)
	if err == nil {
		c.overruns.Store(0)
	} else if ctx.Err() != nil {
		c.overruns.Store(min(overruns+1, mostOverruns))
	}
	return err
}

// follow fetches the first catalog, and each that a node announces.
func (c *catalogs) follow(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		if held := c.held.Load(); !c.doubted.Load() && held.atLeast(c.announced.Load()) && uint64(held.catalog.Revision) >= c.revision.Load() {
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
		doubted := c.doubted.Swap(false)
		if !c.fetchFromAny(ctx, doubted) && doubted {
			c.doubted.Store(true)
		}
	}
}

// fetchFromAny reports whether its source has answered. If not, another is tried next.
func (c *catalogs) fetchFromAny(ctx context.Context, doubted bool) bool {
	l := c.source(doubted)
	if l == nil {
		return false
	}
	return c.inTime(ctx, func(ctx context.Context) error {
		return c.fetch(0, func(call wire.Call) (wire.Answer, error) { return l.call(ctx, call, nil) })
	}) == nil
}

// source picks at random among the nodes that serve reads and have a newer
// catalog, or the same if that is doubted. It returns nil if there is none.
func (c *catalogs) source(doubted bool) *nodeLink {
	held := c.held.Load()
	var sources []*nodeLink
	for _, s := range c.fleet.joined() {
		v := s.view.Load()
		for zone, l := range v.links {
			status := &v.statuses[zone]
			wanted := !held.covers(status.Catalog, status.Revision) || doubted && !held.atLeast(status.Catalog+1)
			if l != nil && (l == v.primary || status.Fresh) && wanted {
				sources = append(sources, l)
			}
		}
	}
	if len(sources) == 0 {
		return nil
	}
	return sources[rand.IntN(len(sources))]
}

func (c *catalogs) path() string { return filepath.Join(c.fleet.config.DataDir, catalogFile) }

// load lets a router that restarts with every shard down admit operators.
func (c *catalogs) load() {
	var kept keptCatalog
	err := disk.ReadJSON(c.path(), catalogFormat, &kept)
	kept.Catalog = cmp.Or(kept.Catalog, kept.Limiting)
	if err == nil && kept.Cluster != c.fleet.Topology().Cluster {
		err = errors.New("it is another cluster's")
	}
	if err == nil && kept.Catalog != nil && kept.Catalog.Revision < catalog.LeastRevision {
		err = errors.New("it is from an old release, and says too little")
	}
	if err != nil {
		kept.Catalog = nil
		if !errors.Is(err, fs.ErrNotExist) {
			c.fleet.config.Log.Warn("ignoring the catalog on disk", "err", err)
		}
	}
	if kept.Catalog != nil {
		c.fleet.owners.grow(kept.Catalog.Shards)
	}
	c.counted = c.fleet.owners.grow
	c.due.Store(new(time.Now().Add(newsWait)))
	c.news = make(chan struct{}, 1)
	c.held.Store(&heldCatalog{catalog: kept.Catalog.Received(), replaced: make(chan struct{}), fromDisk: true})
}

// keep saves the newest version, where a slow disk delays no request.
func (c *catalogs) keep(ctx context.Context) {
	for {
		held := c.held.Load()
		if !held.fromDisk {
			kept := keptCatalog{Format: catalogFormat, Cluster: c.fleet.Topology().Cluster, Catalog: held.catalog}
			if len(held.catalog.Settings) > 0 || slices.ContainsFunc(held.catalog.Roles, isLimited) {
				kept.Catalog, kept.Limiting = nil, held.catalog
			}
			if err := disk.WriteJSON(c.path(), kept); err != nil {
				c.fleet.config.Log.Warn("cannot keep the catalog", "err", err)
			}
			chans.Sleep(ctx, time.Duration(len(held.catalog.Relations))*savePause)
		}
		select {
		case <-held.replaced:
		case <-ctx.Done():
			return
		}
	}
}

func isLimited(role catalog.Role) bool { return role.Connections != nil || role.ValidUntil != 0 }
