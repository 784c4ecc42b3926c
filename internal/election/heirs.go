package election

import (
	"cmp"
	"slices"
)

// placeWorth is how much less busy a machine must be to pass one place in a shard's order.
const placeWorth = 0.3

// compareHeirs keeps to the shard's order unless a machine is much busier. All of a lost zone's shards choose
// at the same moment, so if a small difference counted, they would all go to one zone.
func (m *Machine) compareHeirs(a, b *Message) int {
	burden := func(seat *Message) float64 {
		place := placeWorth * float64(slices.Index(m.config.Order[:], seat.From))
		if !a.Fitness.known() || !b.Fitness.known() {
			return place
		}
		return place + seat.Fitness.Usual.share(0)
	}
	return cmp.Or(cmp.Compare(burden(b), burden(a)), cmp.Compare(b.From, a.From))
}
