package serve

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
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
