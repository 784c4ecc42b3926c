package levels

import (
	"maps"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// resetMemory outlasts any wait of drawn values that is not for their table's lock.
const resetMemory = time.Hour

// Resets knows when each table was last locked by a transaction that may have set its sequences. A rollback undoes no setval, so this
// is kept outside PostgreSQL's transactions. The zero value is ready, and safe for concurrent use.
type Resets struct {
	mu     sync.Mutex
	tables map[string]*reset
}

type reset struct {
	// holders may still have the lock, and ended is when the last one was seen not to.
	holders []*Resetter
	ended   waits.Moment
}

// Resetter is one transaction. The zero value has begun no reset.
type Resetter struct{ tables []string }

// Begin comes while a transaction has some tables locked against inserts, and before it sets any sequence.
func (r *Resets) Begin(by *Resetter, tables []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tables == nil {
		r.tables = map[string]*reset{}
	}
	now := waits.Now()
	maps.DeleteFunc(r.tables, func(_ string, t *reset) bool { return len(t.holders) == 0 && time.Duration(now-t.ended) > resetMemory })
	for _, name := range tables {
		if r.tables[name] == nil {
			r.tables[name] = new(reset)
		}
		if t := r.tables[name]; !slices.Contains(t.holders, by) {
			t.holders, by.tables = append(t.holders, by), append(by.tables, name)
		}
	}
}

// End follows its last setval, or else its end.
func (r *Resets) End(by *Resetter) {
	if by.tables == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range by.tables {
		if t := r.tables[name]; t != nil && slices.Contains(t.holders, by) {
			t.holders, t.ended = slices.DeleteFunc(t.holders, func(holder *Resetter) bool { return holder == by }), waits.Now()
		}
	}
	by.tables = nil
}

// Outdates reports whether some values may be from before another transaction's reset. Their own must have got the table's lock.
// That shows that the others have lost it, as to an error or a ROLLBACK TO, even if they have yet to end.
func (r *Resets) Outdates(drawn *wire.Drawn, own *Resetter) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tables[drawn.Table]
	if t == nil || slices.Contains(t.holders, own) {
		return false
	}
	if len(t.holders) > 0 {
		t.holders, t.ended = nil, waits.Now()
	}
	return drawn.At <= t.ended
}

// maxDrift is the inverse of how much two machines' clocks are taken to differ in rate.
const maxDrift = 1000

// RoutersClock follows the clock of one link's router. The zero value is ready.
type RoutersClock struct {
	// offset is what the node's clock is ahead, plus the time that the quickest of the recent requests took to come. Last is when one last came.
	offset, last waits.Moment
}

// Translate gives the times of a request's draws by the node's clock. So one that was delayed on its way is not taken for new.
func (c *RoutersClock) Translate(r *wire.Request, now waits.Moment) {
	if r.Sent == 0 {
		return
	}
	offset := now - r.Sent
	if c.last != 0 {
		offset = min(offset, c.offset+(now-c.last+maxDrift-1)/maxDrift)
	}
	c.offset, c.last = offset, now
	for i := range r.Steps {
		if drawn := r.Steps[i].Drawn; drawn != nil {
			drawn.At += offset
		}
	}
}
