package txn

import (
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/pgmsg"
)

// Line is a client's connection, as any goroutine may use it.
type Line interface {
	// Taken counts the bytes that have reached the client's machine, and says how long ago the last went out.
	Taken() (bytes uint64, ago time.Duration)
	// Unread counts those that the client has yet to read, or is zero if that can't be known.
	Unread() int
	// Stillness is how long the session has waited for the client to send or take any.
	Stillness() time.Duration
	// End ends the session with a FATAL error.
	End(cause *pgconn.PgError)
}

// presence tells the nodes of a transaction's parts what its client is doing. A node sees only
// one part, which may have nothing to do while the client is busy with another, and which may
// be exempt from idleness, for its turn to come, while the client has stopped reading.
type presence struct {
	mu      sync.Mutex
	streams []Stream
	limit   time.Duration
	// taken and unread are what line had at the last tick, which was at ticked.
	line   Line
	taken  uint64
	unread int
	ticked time.Time
	// progressed is when the client last got a shard's reply, sent data or took output. Untold says that the nodes don't know.
	progressed time.Time
	untold     bool
	// writing says that the router is waiting for the client to read.
	writing bool
	// ticking says that a tick is to come. They stop when the streams are over.
	ticking bool
}

// noteProgress follows each reply from a shard. Long says that more of its result is to come, which a client may take slowly.
func (co *Coordinator) noteProgress(long bool) {
	if parts := co.Tx.parts; long || len(parts) != 1 || parts[0].open.IdleLockTimeout == 0 { // or else its node sees it all
		co.NoteInput()
	}
}

// NoteInput follows data from the client that no shard may get for a while.
func (co *Coordinator) NoteInput() {
	parts, limit := co.Tx.parts, co.settings.current.IdleLockTimeout
	if limit == 0 || len(parts) == 0 {
		return
	}
	if co.presence == nil {
		co.presence = &presence{line: co.Line}
	}
	pr := co.presence
	co.peer.presence = pr
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.streams = pr.streams[:0]
	for _, p := range parts {
		if p.stream != nil {
			pr.streams = append(pr.streams, p.stream)
		}
	}
	if pr.limit, pr.progressed, pr.untold = limit, time.Now(), true; !pr.ticking {
		pr.ticking = true
		time.AfterFunc(intervalWithin(lockInterval, limit), pr.tick)
	}
}

func (pr *presence) tick() {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.streams = slices.DeleteFunc(pr.streams, func(s Stream) bool { return s.Err() != nil })
	pr.noteTaken()
	idle := time.Since(pr.progressed)
	if stalled := pr.writing && idle >= pr.limit; stalled || pr.untold {
		for _, s := range pr.streams {
			s.TellOfClient(idle, stalled)
		}
	}
	if pr.untold, pr.ticking = false, len(pr.streams) > 0; pr.ticking {
		time.AfterFunc(intervalWithin(lockInterval, pr.limit), pr.tick)
	}
}

// noteTaken sees a slow reader's progress, of which one write may outlast many ticks.
func (pr *presence) noteTaken() {
	if pr.line == nil {
		return
	}
	taken, ago := pr.line.Taken()
	if taken != pr.taken && ago < time.Since(pr.progressed) {
		pr.progressed, pr.untold = time.Now().Add(-ago), true
	}
	// A machine acknowledges more only once its client has read much.
	unread := pr.line.Unread()
	if unread < pr.unread && pr.ticked.After(pr.progressed) {
		pr.progressed, pr.untold = pr.ticked, true
	}
	pr.taken, pr.unread, pr.ticked = taken, unread, time.Now()
}

// noteWrite surrounds each write to the client.
func (pr *presence) noteWrite(writing bool) {
	if pr == nil {
		return
	}
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.writing, pr.progressed, pr.untold = writing, time.Now(), true
}

// watchedPeer is a client whose presence, if it has one, hears of the writes to it.
type watchedPeer struct {
	pgmsg.Peer
	presence *presence
}

func (w *watchedPeer) Write(data []byte) {
	w.presence.noteWrite(true)
	defer w.presence.noteWrite(false)
	w.Peer.Write(data)
}

func (w *watchedPeer) Flush() error {
	w.presence.noteWrite(true)
	defer w.presence.noteWrite(false)
	return w.Peer.Flush()
}
