package capture

import (
	"slices"
	"sync"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// state is what a seat tells its peers.
type state struct {
	// Epoch is zero unless the seat is in a term, and has looked at its slot.
	Epoch wal.Epoch
	Leads bool
	// The log has every line after Floor up to Flushed, which is zero with no log.
	Floor, Flushed changes.Position
	// Expired is how far the seat finds its lines too old. Earlier releases don't say, and drop those at once.
	Expired changes.Position
	// Confirmed and Xmin are the slot's, or zero while it is being made.
	Confirmed wal.LSN
	Xmin      relfile.XID
	// Restart is where the WAL that the slot holds begins. Earlier releases don't say.
	Restart wal.LSN
	// Consumers counts those that it serves, for whose sake its source hurries.
	Consumers int
	// Listeners counts the routers that wait for its notifications.
	Listeners int `json:",omitempty"`
	// HoldsRows is always set. The previous release takes a peer without it for an older one, and changes its lines.
	HoldsRows bool
}

func (s state) hasLog() bool { return s.Flushed != changes.Position{} }

// canDecode says that the slot reaches back to the end of the log.
func (s state) canDecode() bool {
	return s.Epoch != 0 && s.Confirmed != 0 && s.hasLog() && s.Confirmed <= s.Flushed.Resume()
}

// view is what a seat knows of its shard. A peer that is out of reach keeps its
// last state, with no Epoch.
type view struct {
	own   state
	peers [2]state
}

// releasable is how far the seat's slot may advance: as far as two seats hold the
// flushed log (rule 15).
func (v view) releasable() wal.LSN {
	return min(v.own.Flushed.Resume(), max(v.peers[0].Flushed.Resume(), v.peers[1].Flushed.Resume()))
}

// secured is how far two seats hold the flushed log. One of them votes in any election, so no true vouch gives those lines new positions (rule 14).
func (v view) secured() changes.Position {
	flushed := []changes.Position{v.own.Flushed, v.peers[0].Flushed, v.peers[1].Flushed}
	slices.SortFunc(flushed, changes.Position.Compare)
	return flushed[1]
}

// expiredElsewhere is how far a peer in reach would drop its lines, or has.
func (v view) expiredElsewhere() (through changes.Position) {
	for i, peer := range v.peers {
		if v.present(i) {
			through = slices.MaxFunc([]changes.Position{through, peer.Floor, peer.Expired}, changes.Position.Compare)
		}
	}
	return through
}

// peersCanDecode says that either could take over the stream.
func (v view) peersCanDecode() bool {
	return v.present(0) && v.peers[0].canDecode() && v.present(1) && v.peers[1].canDecode()
}

// mayBorrow says that the primary has a slot to lend, and that the third seat can carry the shard while this one takes it.
func (v view) mayBorrow() bool {
	return v.present(0) && v.present(1) && slices.ContainsFunc(v.peers[:], func(peer state) bool { return peer.Leads && peer.canDecode() })
}

// awaited says that a consumer waits for the shard's lines.
func (v view) awaited() bool { return v.own.Consumers+v.peers[0].Consumers+v.peers[1].Consumers > 0 }

// listened says that a router waits for the shard's notifications.
func (v view) listened() bool { return v.own.Listeners+v.peers[0].Listeners+v.peers[1].Listeners > 0 }

// board holds the view, and tells of its changes.
type board struct {
	mu      sync.Mutex
	view    view
	changed chan struct{}
}

func newBoard() *board {
	return &board{view: view{own: state{HoldsRows: true}}, changed: make(chan struct{})}
}

func (b *board) read() (view, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.view, b.changed
}

func (b *board) update(alter func(*view)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was := b.view
	if alter(&b.view); b.view != was {
		close(b.changed)
		b.changed = make(chan struct{})
	}
}
