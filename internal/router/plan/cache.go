package plan

import (
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/naming"
)

const (
	// keptCatalogs is how many catalogs have plans at once. Sessions move to a
	// new version one by one, so the one before stays in use for a while.
	keptCatalogs = 8
	// entryBytes and constantBytes are about what a plan takes beside its text.
	entryBytes    = 768
	constantBytes = 96
	// largestShare keeps one large text from pushing out all the others.
	largestShare = 8
)

// cache holds the plans last used, by exact text or by shape. A shape with a
// literal lifted out has a NUL, which no text has.
type cache struct {
	limit int

	mu      sync.Mutex
	bytes   int
	plans   *simplelru.LRU[cacheKey, *Plan]
	indexes *simplelru.LRU[*catalog.Catalog, *naming.Index]
	lastID  uint64
}

// cacheKey names a catalog by number, so that stale plans don't keep it alive.
// A key with nothing but a text records that the shape has no syntax error.
type cacheKey struct {
	catalog                    uint64
	searchPath, role, text     string
	rowSecurityOff, madeUpZone bool
}

func (k cacheKey) cost(plan *Plan) int {
	return len(k.searchPath) + len(k.role) + len(k.text) + plan.Size()
}

// Size is about how many bytes the plan takes.
func (p *Plan) Size() int {
	size := entryBytes + len(p.Value)
	for c := range p.placement.constants {
		size += constantBytes + len(c.Value)
	}
	return size
}

func newCache(limit int) *cache {
	c := &cache{limit: limit}
	// NewLRU fails only for a size below 1.
	c.plans, _ = simplelru.NewLRU(math.MaxInt, func(key cacheKey, plan *Plan) { c.bytes -= key.cost(plan) })
	c.indexes, _ = simplelru.NewLRU[*catalog.Catalog, *naming.Index](keptCatalogs, nil)
	return c
}

func (c *cache) indexOf(source *catalog.Catalog) *naming.Index {
	c.mu.Lock()
	defer c.mu.Unlock()
	x, ok := c.indexes.Get(source)
	if !ok {
		c.lastID++
		x = naming.NewIndex(c.lastID, source)
		c.indexes.Add(source, x)
	}
	return x
}

func (c *cache) get(scope Scope, text string) *Plan {
	c.mu.Lock()
	defer c.mu.Unlock()
	x, ok := c.indexes.Get(scope.Catalog)
	if !ok {
		return nil
	}
	plan, _ := c.plans.Get(cacheKey{x.ID, scope.SearchPath, scope.Role, text, scope.RowSecurityOff, scope.MadeUpZone})
	return plan
}

func (c *cache) put(scope Scope, text string, plan *Plan) {
	c.add(cacheKey{c.indexOf(scope.Catalog).ID, scope.SearchPath, scope.Role, text, scope.RowSecurityOff, scope.MadeUpZone}, plan)
}

func (c *cache) add(key cacheKey, plan *Plan) {
	cost := key.cost(plan)
	if cost > c.limit/largestShare {
		return
	}
	key.text = strings.Clone(key.text) // it may be a small part of a large string
	c.mu.Lock()
	defer c.mu.Unlock()
	c.plans.Remove(key)
	c.plans.Add(key, plan)
	for c.bytes += cost; c.bytes > c.limit; {
		c.plans.RemoveOldest()
	}
}

func (c *cache) parsed(statements []Statement) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(statements, func(s Statement) bool {
		_, known := c.plans.Get(cacheKey{text: s.shape})
		return !known
	})
}

func (c *cache) markParsed(statements []Statement) {
	for _, s := range statements {
		c.add(cacheKey{text: s.shape}, emptyPlan)
	}
}
