package seat

import (
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/node/libraries"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// condition is what a heartbeat says of a seat's PostgreSQL. Release 0.1.0 sends none.
type condition struct {
	// Limits are the configured ones, once PostgreSQL has started with as much. So a
	// value that is too high to start with stops one seat only.
	Limits datadir.Limits
	// Damaged says that its data has a corrupt or stale page.
	Damaged bool
	// Unscrubbed says that its data has not passed a scrub since a crash, a rewind or a copy.
	Unscrubbed bool `cbor:",omitempty"`
	// DamageIn is an epoch in whose primary its copy met one.
	DamageIn wal.Epoch
	// UnfedIn is an epoch from whose leader it has failed, again and again, to get WAL.
	UnfedIn wal.Epoch `cbor:",omitempty"`
	// System is as in the label, or zero if any would do.
	System uint64 `cbor:",omitempty"`
	// Libraries is their digest, or zero if that is not known.
	Libraries uint64 `cbor:",omitempty"`
	// Transfers is always set. Without it, release 0.4.0 would give a crashed primary's WAL over a link that is gone.
	Transfers bool `cbor:",omitempty"`
	// KnowsApart is set from release 0.4.1 on. See setApart.
	KnowsApart bool `cbor:",omitempty"`
}

// conditions is guarded by Seat.mu.
type conditions struct {
	// own lacks Damaged and Unscrubbed, which are the seat's Health.
	own   condition
	peers [election.Seats]peerCondition
	// foreign marks the peers whose last heartbeat was ignored for its System.
	foreign [election.Seats]bool

	libraries libraries.Finding
	// extensions guard themselves.
	extensions libraries.Extensions
}

type peerCondition struct {
	condition
	heard time.Time
	// told is false for a peer that has not been heard, or whose release sends no condition.
	told bool
	sick bool
	// serves says that it leads, and has established its epoch.
	serves bool
	// freshIn is the epoch in which it is a fresh replica, or zero.
	freshIn wal.Epoch
	// logEnd is that of its position.
	logEnd wal.LSN
}

func (c *conditions) take(beat *heartbeat) {
	peer := peerCondition{heard: time.Now(), told: beat.Condition != nil, sick: beat.Fitness.Sick, logEnd: beat.Position.LSN, serves: beat.Durable != 0}
	if peer.told {
		peer.condition = *beat.Condition
	}
	if beat.Staleness <= freshLimit {
		peer.freshIn = beat.Epoch
	}
	c.peers[beat.From] = peer
}

// present allows for the heartbeats of a rest.
func (p *peerCondition) present() bool { return time.Since(p.heard) < 2*restInterval }
