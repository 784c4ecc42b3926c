package commits

import (
	"math"
	"time"
)

// Another shard may show a transaction once its part here is prepared. This shard's replicas can only once
// the part's end is durable. So they are as stale as the oldest part between the two (rule 3).

// Unsettled returns that age. An earlier primary's part may have any.
func (o *Order) Unsettled() (age time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, parts := range []map[string]*part{o.parts, o.ending} {
		for _, p := range parts {
			if p.proposed == 0 {
				return math.MaxInt64
			}
			age = max(age, time.Since(p.since))
		}
	}
	return age
}

// Durable follows Finished, once two zones hold the part's end.
func (o *Order) Durable(gid string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.ending, gid)
}
