package readings

import (
	"slices"
	"time"
)

// peerClock is what a peer's clock said, and when. The time since is monotonic, so no step of this machine's clock changes it.
type peerClock struct{ said, at time.Time }

// Agreed bounds the present, though one clock is wrong. Once both peers have been heard, both bounds are the middle clock's.
func (in *Instruments) Agreed() (least, most time.Time) {
	times := []time.Time{in.Now().Round(0)}
	for _, peer := range in.clocks {
		if !peer.at.IsZero() {
			times = append(times, peer.said.Add(time.Since(peer.at)))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2], times[len(times)/2]
}
