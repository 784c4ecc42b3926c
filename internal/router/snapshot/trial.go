package snapshot

import (
	"slices"
	"time"

	"zoneproof/internal/wire"
)

// Trial is the first attempt of a statement that runs to its end at once, in the hope
// that its snapshots are a global one. Nobody may see its output unless they are.
type Trial struct {
	// Cut is for each of its requests.
	Cut    wire.Cut
	counts *Counts
	shards []int
	known  map[int]wire.Commits
	// anyOrder is as in a [Reading].
	anyOrder bool
	began    time.Time
}

// NewTrial comes before the attempt. It returns nil if that would likely fail. On shards that are being written
// it needs reply holds for as long as it runs, so mayHold is then asked whether that will be brief.
func (c *Counts) NewTrial(shards []int, anyOrder bool, mayHold func() bool) *Trial {
	c.mu.Lock()
	racing, written := time.Since(c.raced) < raceMemory, !anyOrder && len(shards) > 1 && time.Since(c.changed) < raceMemory
	c.mu.Unlock()
	if racing || written && !mayHold() {
		return nil
	}
	t := &Trial{counts: c, shards: shards, known: c.of(shards), anyOrder: anyOrder, began: time.Now()}
	if written {
		t.Cut = wire.Cut{ReplyHold: minHold, Whole: true}
	}
	return t
}

// Passed takes all the attempt's requests, even if one has failed, and ends their holds.
func (t *Trial) Passed(round Round) bool {
	all := round.Standings()
	calm, _ := t.counts.compare(t.known, all)
	if !t.Cut.Whole {
		return calm && still(t.known, all) || t.anyOrder && Agree(round, t.began)
	}
	outside := func(shard int) bool { return !slices.Contains(t.shards, shard) }
	leaked := slices.ContainsFunc(round.EndReplyHolds(endPatience), func(h wire.HeldReplies) bool { return !h.Intact || slices.ContainsFunc(h.Tellers, outside) })
	return calm && !leaked
}
