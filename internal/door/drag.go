package door

import (
	"math/rand/v2"
	"slices"
	"time"

	"zoneproof/internal/pulse"
)

// A router that answers later than the rest, as on a host that withholds its CPU, holds its clients' row locks for longer.
// So each of its sessions counts for several, which is its drag. It keeps a share all the same, which grows as the others fill.
const (
	// A mean round trip up to dragMargin above dragFactor times the usual one has no drag. Past that, drag is the cube of the ratio.
	dragMargin, dragFactor, mostDrag = 2 * time.Millisecond, 1.2, 16
	// Sessions move for drag once a link's burden is unevenBurden times the best's, and as fast as would even them in evenTime.
	unevenBurden, evenTime = 1.5, time.Second
)

// weigh finds the links' drags.
func (d *Door) weigh(trunks []*trunk) {
	var means []time.Duration
	for _, t := range trunks {
		if d.rank(t) <= full {
			means = append(means, t.conn.MeanRoundTrip())
		}
	}
	if len(means) == 0 {
		return
	}
	slices.Sort(means)
	allowed := float64(dragMargin) + dragFactor*float64(means[(len(means)-1)/2])
	for _, t := range trunks {
		var drag *float64
		if ratio := float64(t.conn.MeanRoundTrip()) / allowed; ratio > 1 && !pulse.Steady() {
			drag, t.watched.dragged = new(min(ratio*ratio*ratio, mostDrag)), time.Now()
		}
		t.drag.Store(drag)
	}
}

func (t *trunk) weight() float64 {
	if drag := t.drag.Load(); drag != nil {
		return *drag
	}
	return 1
}

// burden is the weight of a link's sessions, with one more.
func (t *trunk) burden() float64 { return float64(t.load.Load()+1) * t.weight() }

// excessOver is how many sessions would have to move to even two links' burdens.
func (t *trunk) excessOver(other *trunk) int64 {
	return int64((t.burden() - other.burden()) / (t.weight() + other.weight()))
}

// surplusByDrag is how many sessions should move to the best link in one tick, since either has lately had a drag.
// A mean is slow to follow, and other doors are moving theirs too, so that is a small part of the excess.
func (t *trunk) surplusByDrag(best *trunk) int64 {
	const ticks = int64(evenTime / tick)
	if min(time.Since(t.watched.dragged), time.Since(best.watched.dragged)) > shareTime || t.burden() < unevenBurden*best.burden() {
		return 0
	}
	return (t.excessOver(best) + rand.N(ticks)) / ticks
}
