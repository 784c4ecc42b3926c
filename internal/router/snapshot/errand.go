package snapshot

import (
	"math/rand/v2"
	"time"

	"zoneproof/internal/wire"
)

// A hold lasts for a round trip of whoever ends it, and other clients' commits wait that long.
// So a distant router leaves its holds to a courier, which is any router near the primaries.

// distantRoundTrip is the least at which a courier's four rounds are worth their while.
const distantRoundTrip = 20 * time.Millisecond

// Near reports whether a known round trip is shorter.
func Near(roundTrip time.Duration) bool { return 0 < roundTrip && roundTrip < distantRoundTrip }

// hasCouriers reports whether the next cut is to be an errand.
func (r *Reading) hasCouriers() bool {
	r.Counts.mu.Lock()
	defer r.Counts.mu.Unlock()
	return r.RoundTrip >= distantRoundTrip && time.Now().After(r.Counts.alone)
}

func (r *Reading) newErrand() *wire.Errand {
	return &wire.Errand{Name: rand.Uint64(), Shards: r.Shards, RoundTrip: r.RoundTrip}
}

// noteErrand has the router do without couriers for ever longer while its errands fail, as they do if no router is nearer.
func (c *Counts) noteErrand(succeeded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if succeeded {
		c.errandPause = 0
		return
	}
	c.alone, c.errandPause = time.Now().Add(c.errandPause), min(max(4*c.errandPause, maxHold), time.Minute)
}
