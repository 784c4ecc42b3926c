package capture

import "zoneproof/internal/changes"

// source is where a log gets its next lines.
type source int

const (
	nowhere source = iota
	ownSlot
	peerLog
	// refill drops the log for a peer's, which begins too late to continue it.
	refill
	// stranded is for a primary when no seat in reach can continue its log, and
	// lost when no seat at all can.
	stranded
	lost
)

type plan struct {
	source source
	peer   int
}

// choose decides how to continue a log that ends at tip.
func (v view) choose(tip changes.Position) plan {
	own := v.own
	if own.Epoch == 0 {
		return plan{}
	}
	if own.Leads && own.canDecode() {
		return plan{source: ownSlot}
	}
	best, continues := v.bestPeer(tip)
	led := own.Leads || v.present(0) && v.peers[0].Leads || v.present(1) && v.peers[1].Leads
	switch {
	case !led:
		return plan{}
	case own.canDecode() && (!continues || !v.peers[best].Leads || !v.peers[best].canDecode()):
		return plan{source: ownSlot}
	case continues:
		return plan{source: peerLog, peer: best}
	case best >= 0:
		if other := v.peers[1-best]; tip == (changes.Position{}) && v.present(1-best) && other.leadsUpTo(v.peers[best]) {
			best = 1 - best
		}
		return plan{source: refill, peer: best}
	case !own.Leads || own.Confirmed == 0:
		return plan{}
	case v.present(0) && v.present(1):
		return plan{source: lost}
	}
	return plan{source: stranded}
}

// leadsUpTo says that a log has lines from before another's, as it does if that one has dropped a damaged part.
func (s state) leadsUpTo(later state) bool {
	return s.hasLog() && s.Floor.Before(later.Floor) && !s.Flushed.Before(later.Floor)
}

func (v view) present(peer int) bool { return v.peers[peer].Epoch == v.own.Epoch }

// bestPeer returns a peer that has lines after tip, or will have, or else -1. It
// prefers one whose log continues from there, then one that can decode, then the primary.
func (v view) bestPeer(tip changes.Position) (best int, continues bool) {
	best, bestRank := -1, -1
	for i, peer := range v.peers {
		if !v.present(i) || (!peer.canDecode() && !tip.Before(peer.Flushed)) {
			continue
		}
		reaches, rank := tip != changes.Position{} && !tip.Before(peer.Floor), 0
		for _, merit := range []bool{reaches, peer.canDecode(), peer.Leads} {
			if rank *= 2; merit {
				rank++
			}
		}
		if rank > bestRank {
			best, bestRank, continues = i, rank, reaches
		}
	}
	return best, continues
}
