package seat

import (
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// condition is what a heartbeat says of a seat's PostgreSQL. Release 0.1.0 sends none.
type condition struct {
	// Limits are the configured ones, once PostgreSQL has started with as much. So a
	// value that is too high to start with stops one seat only.
	Limits postgres.Limits
}

// conditions is guarded by Seat.mu.
type conditions struct {
	own   condition
	peers [election.Seats]peerCondition
}

type peerCondition struct {
	condition
	heard time.Time
	// mute marks a peer whose release tells no condition.
	mute bool
	// freshIn is the epoch in which it is a fresh replica, or zero.
	freshIn wal.Epoch
}

func (c *conditions) take(beat *heartbeat) {
	peer := peerCondition{heard: time.Now(), mute: beat.Condition == nil}
	if !peer.mute {
		peer.condition = *beat.Condition
	}
	if beat.Staleness <= freshLimit {
		peer.freshIn = beat.Epoch
	}
	c.peers[beat.From] = peer
}

// present allows for the heartbeats of a rest.
func (p *peerCondition) present() bool { return time.Since(p.heard) < 2*restInterval }
