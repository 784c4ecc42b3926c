package share

import (
	"slices"
	"time"

	"zoneproof/internal/wal"
)

const (
	// recovery is how long a new primary may take over its backlog.
	recovery = 2 * time.Second
	// While one shard in upheavalShare has such a primary, all have a backlog. Until upheavalTime its rest may still be draining,
	// and a wait of backlogWait counts as usual.
	upheavalShare, upheavalTime, backlogWait = 5, 5 * time.Second, 250 * time.Millisecond
)

// Kind separates requests whose times can't be compared.
type Kind uint8

// The kinds of request.
const (
	Write Kind = iota // or a block, which may come to write
	Read
	ReplicaRead
	kinds
)

// pace is a moving average of how long requests wait for a shard.
type pace struct {
	wait time.Duration
	seen time.Time
}

// observe gives more weight to a request that comes alone, so that the pace of a large cluster is as fresh as that of a small one.
func (p *pace) observe(now time.Time, wait, usual time.Duration) {
	const leastWeight, span = 1.0 / 8, 2 * tick
	weight := min(max(float64(now.Sub(p.seen))/float64(span), leastWeight), 1)
	// One long report says little about the next request.
	p.wait += time.Duration(weight * float64(min(wait, slowFactor*max(p.wait, usual, slowFloor))-p.wait))
	p.seen = now
}

type shard struct {
	lanes [kinds]lane
	paces [kinds]pace
	// stuck counts its visits in slow lanes.
	stuck [kinds]int
	// epoch is the highest that a request saw, and changed when one last saw a failover.
	epoch   wal.Epoch
	changed time.Time
	// renewed is when the epoch last rose.
	renewed time.Time
	// asked is when the last request came, and full what that said.
	asked time.Time
	full  bool
}

func (s *shard) note(now time.Time, request *Request) {
	if request.Epoch == 0 || s.epoch != 0 && request.Epoch != s.epoch {
		s.changed = now
	}
	if s.epoch != 0 && request.Epoch > s.epoch {
		s.renewed = now
	}
	s.epoch, s.asked, s.full = max(s.epoch, request.Epoch), now, request.Full
}

// recovering reports whether a shard has no primary, or has only just got one.
func (s *shard) recovering(now time.Time) bool { return now.Sub(s.changed) < recovery }

// cluster knows what is usual, as of the last survey.
type cluster struct {
	shards []*shard
	// medians are the waits on the median shard, or on the quicker of two.
	medians [kinds]time.Duration
	// Draining lasts until upheavalTime. Full says that most shards' machines are.
	upheaval, draining, full bool
	scratch                  []time.Duration
}

func (c *cluster) grow(shards int) {
	for len(c.shards) < shards {
		c.shards = append(c.shards, new(shard))
	}
}

// usual is what a shard's requests are measured against. Shards that share full cores get like shares of them, so the
// whole queue forms at the busiest, and the others have no use for its connections. Each is then its own measure.
func (c *cluster) usual(s *shard, kind Kind) time.Duration {
	usual := c.medians[kind]
	if c.full {
		usual = max(usual, s.paces[kind].wait)
	}
	if c.draining {
		usual = max(usual, backlogWait)
	}
	return usual
}

// holds reports whether a shard's requests are a failover's backlog, which is held however long it is (rule 13).
func (c *cluster) holds(now time.Time, s *shard) bool { return c.upheaval || s.recovering(now) }

// trip is the shortest usual wait, which stands for a client's round trip too.
func (c *cluster) trip() time.Duration {
	trip := tick
	for _, median := range c.medians {
		if median > 0 {
			trip = min(trip, median)
		}
	}
	return trip
}

func (c *cluster) survey(now time.Time) {
	var recovering, renewed, asked, full int
	for _, s := range c.shards {
		if now.Sub(s.renewed) < recovery {
			recovering++
		}
		if now.Sub(s.renewed) < upheavalTime {
			renewed++
		}
		if now.Sub(s.asked) < memory {
			if asked++; s.full {
				full++
			}
		}
	}
	c.upheaval, c.draining = upheavalShare*recovering >= len(c.shards), upheavalShare*renewed >= len(c.shards)
	c.full = 2*full > asked
	for kind := range kinds {
		c.medians[kind] = c.median(now, kind)
	}
}

func (c *cluster) median(now time.Time, kind Kind) time.Duration {
	c.scratch = c.scratch[:0]
	for _, s := range c.shards {
		// One with no primary refuses at once, and would make any other look slow.
		if p := &s.paces[kind]; now.Sub(p.seen) < memory && !s.recovering(now) {
			c.scratch = append(c.scratch, p.wait)
		}
	}
	if len(c.scratch) == 0 {
		return 0
	}
	slices.Sort(c.scratch)
	return c.scratch[(len(c.scratch)-1)/2]
}
