package snapshot

import (
	"slices"
	"sync"
	"time"

	"zoneproof/internal/wire"
)

// raceMemory is how long a router that has met a commit expects to meet more.
const raceMemory = 10 * time.Second

// Counts has what each primary last told a router of its commits across shards. The zero value knows nothing.
type Counts struct {
	mu     sync.Mutex
	counts map[int]wire.Commits
	// raced is when a statement last met such a commit, and changed when one last met any.
	raced, changed time.Time
	// torn is when replicas last gave a statement no cut.
	torn time.Time
	// alone is until when it asks for no courier, and errandPause for how long it won't after the next failure.
	alone       time.Time
	errandPause time.Duration
	// ticks counts the changes of counts, and moved has the tick of each shard's last.
	ticks Tick
	moved map[int]Tick
}

// Tick is a moment in the history of some Counts.
type Tick uint64

// Now returns the present one.
func (c *Counts) Now() Tick {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ticks
}

// MovedSince reports whether the count of some shard of a round was not known at a tick.
func (c *Counts) MovedSince(tick Tick, round Round) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(round.Standings(), func(s Standing) bool { return c.moved[s.Shard] == 0 || c.moved[s.Shard] > tick })
}

func (c *Counts) of(shards []int) map[int]wire.Commits {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := make(map[int]wire.Commits, len(shards))
	for _, shard := range shards {
		known[shard] = c.counts[shard]
	}
	return known
}

// compare records the counts that some requests got. Calm says that there has been no commit across
// shards since the ones known before, and ordered that every such commit had a stamp.
func (c *Counts) compare(known map[int]wire.Commits, all []Standing) (calm, ordered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts, c.moved = map[int]wire.Commits{}, map[int]Tick{}
	}
	calm, ordered = true, true
	for _, s := range all {
		if s.Standing == nil {
			continue
		}
		before, now := known[s.Shard], s.Commits
		calm = calm && now.Epoch == before.Epoch && now.All == before.All && now.Unstamped == before.Unstamped
		ordered = ordered && now.Epoch == before.Epoch && now.Unstamped == before.Unstamped
		if c.counts[s.Shard] != now {
			c.ticks++
			c.moved[s.Shard] = c.ticks
		}
		c.counts[s.Shard] = now
		if now.Epoch == before.Epoch && now != before {
			c.changed = time.Now()
			if now.All != before.All {
				c.raced = c.changed
			}
		}
	}
	return calm, ordered
}
