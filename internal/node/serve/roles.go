package serve

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/backend"
)

const (
	rememberedRoles = 64
	distrustPeriod  = time.Minute
)

// roles remembers the roles that were used last.
type roles struct {
	mu sync.Mutex
	// recent says until when each one's statements are not to be cached.
	recent *simplelru.LRU[string, time.Time]
	// named is the latest catalog version in which the role of a backend got its name.
	named atomic.Pointer[naming]
}

type naming struct {
	run     context.Context
	version uint64
}

func newRoles() *roles {
	recent, _ := simplelru.NewLRU[string, time.Time](rememberedRoles, nil) // fails only for size 0
	return &roles{recent: recent}
}

func (r *roles) use(role string) (distrusted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	until, known := r.recent.Get(role)
	if !known {
		r.recent.Add(role, time.Time{})
	}
	return !until.IsZero() && time.Now().Before(until)
}

// distrust stops caching for a role whose function ran DEALLOCATE ALL, since
// the transaction will be tried again and would fail in the same way.
func (r *roles) distrust(role string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent.Add(role, time.Now().Add(distrustPeriod))
}

// latest lists the roles, the last used first.
func (r *roles) latest() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	names := r.recent.Keys()
	slices.Reverse(names)
	return names
}

// connect opens clients' backends, and notes since when their roles have had their names.
func (r *roles) connect(config Config) backend.Connect {
	return func(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error) {
		now, _ := config.Seat.Current()
		own := map[string]string{schema.TakesEntries: "on", schema.HasOutbox: "on"}
		maps.Copy(own, params)
		conn, err := config.Postgres.Connect(ctx, role, own)
		if err != nil {
			return nil, err
		}
		version, err := schema.NamedSince(ctx, conn)
		if err != nil {
			hangUp(conn)
			return nil, err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if known := r.named.Load(); known == nil || known.run.Err() != nil || known.version < version {
			r.named.Store(&naming{cmp.Or(now.Postgres, ctx), version})
		}
		return conn, nil
	}
}

// renamedAfter reports whether a name in a request that this catalog routed may now be
// another role's. The check that follows the steps would come after their first rows had left.
func (r *roles) renamedAfter(catalog uint64) bool {
	known := r.named.Load()
	return known != nil && known.version > catalog && known.run.Err() == nil
}
