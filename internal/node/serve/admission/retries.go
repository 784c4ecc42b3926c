package admission

import (
	"slices"
	"sort"
	"time"
)

const (
	// A retry is taken to begin within retryTime after the failure, which the node may hear of a little late.
	retryTime, retryLead = 100 * time.Millisecond, 10 * time.Millisecond
	// It can't be told from strangers who begin alike, so the first few to begin all get the place.
	retryTakers = 3
	// A retry may then wait in its router for a primary.
	retryMemory = 2 * time.Second
	mostRetries = 1024
)

// retries keep the places of transactions that have failed with 40001. Those that a failover has ended are the oldest of
// its backlog, and would otherwise be served last. Only the order of the queue depends on this, and no deadline does.
type retries []retry

type retry struct {
	opening      uint64
	born, failed time.Time
	// takers has the births of the oldest that have had the place, in order. Routers send what they have held in any order.
	takers []time.Time
}

// take reports whether a stream that begins alike gets the place.
func (r *retry) take(born time.Time) bool {
	if after := born.Sub(r.failed); after < -retryLead || after > retryTime {
		return false
	}
	older := sort.Search(len(r.takers), func(i int) bool { return r.takers[i].After(born) })
	r.takers = slices.Insert(r.takers, older, born)
	r.takers = r.takers[:min(len(r.takers), retryTakers)]
	return older < retryTakers
}

func (r *retries) expect(now time.Time, opening uint64, waited time.Duration) {
	if r.forget(now); len(*r) < mostRetries {
		*r = append(*r, retry{opening: opening, born: now.Add(-waited), failed: now})
	}
}

func (r *retries) forget(now time.Time) {
	for len(*r) > 0 && now.Sub((*r)[0].failed) > retryMemory {
		*r = (*r)[1:]
	}
}

// birth is the time by which a stream is queued.
func (r *retries) birth(now time.Time, st *stream) time.Time {
	born := now.Add(-st.Waited)
	if r.forget(now); !st.MayWrite {
		return born
	}
	for i := range *r {
		if one := &(*r)[i]; one.opening == st.Opening && one.take(born) {
			return one.born
		}
	}
	return born
}
