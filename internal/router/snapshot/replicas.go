package snapshot

import (
	"context"
	"math"
	"time"

	"zoneproof/internal/chans"
)

// Replicas can hold no commit back. But each knows its lag: it has all that any shard had shown so long ago (rule 3). And each
// knows its calm: it has had no commit across shards for so long. So their snapshots are a cut if every calm
// outlasts every lag (journal/decisions/replica-order.md).

const (
	// ReplicaPatience is about the longest lag of replicas that are well.
	ReplicaPatience = 300 * time.Millisecond
	replicaPause    = 25 * time.Millisecond
	// tornMemory is how long a router whose replicas gave no cut expects them to give none.
	tornMemory = 2 * time.Second
)

// Horizon is the instant before which some reads have all commits. The zero value is that of no read.
type Horizon struct{ at time.Time }

// Add takes a read with some lag, which was sent at a time.
func (h *Horizon) Add(sent time.Time, lag time.Duration) {
	if at := sent.Add(-lag); h.at.IsZero() || at.Before(h.at) {
		h.at = at
	}
}

// Covers reports whether those reads have every commit across shards that a round may show.
func (h Horizon) Covers(round Round) bool {
	if h.at.IsZero() {
		return true
	}
	age := max(time.Since(h.at), time.Since(h.at.Round(0))) // only the wall clock counts a suspension
	return age <= calmOf(round)/5*4                         // clocks may differ in rate by that much
}

// calmOf returns the least.
func calmOf(round Round) time.Duration {
	calm := time.Duration(math.MaxInt64)
	for _, s := range round.Standings() {
		if s.Standing == nil {
			return 0
		}
		calm = min(calm, s.Calm)
	}
	return calm
}

// Agree reports whether the snapshots of a round, which was sent at a time, have all of each commit or none.
func Agree(round Round, sent time.Time) bool {
	var h Horizon
	h.Add(sent, 0)
	for _, s := range round.Standings() {
		if s.Standing != nil {
			h.Add(sent, s.Lag)
		}
	}
	return h.Covers(round)
}

// Torn reports whether replicas have lately failed to agree.
func (c *Counts) Torn() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.torn) < tornMemory
}

// TakeOnReplicas is Take for a statement that may read those. It waits for them to agree, but
// returns nil once its patience is over, or a further commit has come.
func (r *Reading) TakeOnReplicas(ctx context.Context, patience time.Duration) (Round, error) {
	var first time.Time
	for {
		sent := time.Now()
		round, err := r.Statement.Snapshot(r.plainCut())
		if err != nil || Agree(round, sent) {
			return round, err
		}
		if first.IsZero() {
			first = time.Now()
		}
		hopeless := calmOf(round) <= sent.Sub(first) || r.Counts.Torn()
		if err := round.Skip(); err != nil {
			return nil, err
		}
		if hopeless || time.Since(first) > patience {
			r.Counts.mu.Lock()
			r.Counts.torn = time.Now()
			r.Counts.mu.Unlock()
			return nil, nil
		}
		chans.Sleep(ctx, replicaPause) // the next round reports an interrupt
	}
}
