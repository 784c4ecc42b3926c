package link

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/pulse"
	"zoneproof/internal/socket"
)

const (
	checkInterval = 50 * time.Millisecond
	// SilenceLimit is how long a watched peer may say nothing, beyond the
	// link's round trip.
	SilenceLimit = 300 * time.Millisecond
	// verifyLimit is the same for a link that nothing depends on yet.
	verifyLimit = time.Second
	// longestDeafness is when a receiver counts as stuck, so that the link had better end.
	longestDeafness = 2 * time.Second
	// A round trip above this is measured again, so that one slow answer doesn't
	// blunt the watch for long. If it stays slow the network may be full, and
	// pings on every link would keep it so: they then come only every remeasure.
	slowRoundTrip = 20 * time.Millisecond
	remeasure     = time.Second
	maxRoundTrip  = 5 * time.Second

	// bulkBytes take less than SilenceLimit on any link that can serve.
	bulkBytes = 32 << 10
	// unmeasured marks a ping whose answer will wait behind bulk, and so says nothing of the network.
	unmeasured time.Duration = -1
)

// ErrSilent ends a watched connection whose peer stopped answering.
var ErrSilent = errors.New("the peer has gone silent")

var processStart = time.Now()

// watch measures silence in checks made rather than in time passed, so that a
// pause of this process is not held against the peer.
type watch struct {
	roundTrip, meanRoundTrip atomic.Int64
	// answered is when the last answered ping was sent, since processStart.
	answered atomic.Int64

	mu       sync.Mutex
	watchers int
	owed     bool // Verify has yet to hear from the peer
	checking bool
	timer    *time.Timer // of the next check
	seen     uint64
	silence  time.Duration
	// deafness is the time for which this end has not listened, as while it takes in a large message.
	deafness time.Duration
	due      time.Time // of the next check
	strain   pulse.Strain
	// remeasured is when a slow round trip last caused a ping. A quick one clears it.
	remeasured time.Time
}

// Watch says that something now depends on the peer. Until the matching
// Unwatch, a quiet peer is pinged, and a silent one ends the connection with
// ErrSilent. A link that nobody watches sends nothing.
func (c *Conn) Watch() {
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watchers++
	c.startChecking()
}

// Verify watches the peer, with more patience, until it next says something.
func (c *Conn) Verify() {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	c.watch.owed = true
	c.startChecking()
}

func (c *Conn) startChecking() {
	if w := &c.watch; !w.checking {
		w.checking, w.seen, w.silence, w.deafness = true, c.Received(), 0, 0
		c.checkLater()
	}
}

func (c *Conn) checkLater() {
	c.watch.due = time.Now().Add(checkInterval)
	c.watch.timer.Reset(checkInterval)
}

// Unwatch undoes one Watch.
func (c *Conn) Unwatch() {
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	// The next check would only end the checking, and on a quiet link it would wake the process once more for each request.
	if w.watchers--; w.watchers == 0 && c.Received() != w.seen && c.RoundTrip() <= slowRoundTrip && w.timer.Stop() {
		w.checking, w.owed = false, false
	}
}

// check writes its own pings. In a process that is short of CPU, a timer gets a core long before the writer, or the reader that
// would answer the peer's. Each end would then take the other for silent.
func (c *Conn) check() {
	defer c.writeAtOnce()
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	excused := w.strain.Excuses(time.Since(w.due))
	if received := c.Received(); received != w.seen {
		w.seen, w.silence, w.deafness, w.owed = received, 0, 0, false
	} else if c.Deaf() && w.deafness < longestDeafness {
		w.deafness += checkInterval
		c.Send(kindPing, unmeasured) // in place of the answers that it owes
	} else if !excused || w.silence == 0 {
		w.silence += checkInterval
	}
	if (w.watchers == 0 && !w.owed) || c.Err() != nil {
		w.checking = false
		return
	}
	roundTrip, limit := c.RoundTrip(), SilenceLimit
	if w.watchers == 0 {
		limit = verifyLimit
	}
	switch {
	case w.silence >= limit+roundTrip.Round(checkInterval) && !pulse.Steady():
		c.Fail(ErrSilent)
	case w.silence == checkInterval, w.silence == 0 && w.doubts(roundTrip):
		c.Ping() // once: TCP repeats it if need be
	}
	c.checkLater()
}

// Deaf says that this end is to blame if nothing has come: it isn't listening, or has yet to read what the kernel holds.
func (c *Conn) Deaf() bool {
	secured, ok := c.raw.(abrupt)
	if !c.reading.Load() || !ok {
		return !c.reading.Load()
	}
	bundler, ok := secured.NetConn().(*socket.Bundler)
	if !ok {
		return false
	}
	plain, ok := bundler.Conn.(*socket.Conn)
	return ok && plain.Unread() > 0
}

// doubts reports whether a round trip should be measured again now.
func (w *watch) doubts(roundTrip time.Duration) bool {
	if roundTrip <= slowRoundTrip {
		w.remeasured = time.Time{}
		return false
	}
	if roundTrip < SilenceLimit && time.Since(w.remeasured) < remeasure {
		return false
	}
	w.remeasured = time.Now()
	return true
}

// intake is what has arrived since the link last looked at the time.
type intake struct {
	bytes     int
	reassured time.Time
}

// reassure takes the size of each read. A peer that sends a lot has its pings stuck behind
// that, so it is given signs of life unasked for as long as its bytes keep arriving.
func (c *Conn) reassure(bytes int) {
	in := &c.intake
	if in.bytes += bytes; in.bytes < bulkBytes {
		return
	}
	if in.bytes = 0; time.Since(in.reassured) >= checkInterval {
		in.reassured = time.Now()
		c.Send(kindPing, unmeasured)
	}
}

// Ping makes the peer send something, and measures the round trip. Both ends
// should ping a new link once, so that a slow network isn't taken for silence.
func (c *Conn) Ping() { c.Send(kindPing, time.Since(processStart)) }

// RoundTrip is the time that the last answered ping took.
func (c *Conn) RoundTrip() time.Duration { return time.Duration(c.watch.roundTrip.Load()) }

func (c *Conn) answer(frame Frame) error {
	var sent time.Duration
	if err := frame.Decode(&sent); err != nil {
		return err
	}
	if frame.Kind == kindPing {
		c.Send(kindPong, sent)
	} else if sent != unmeasured {
		took := min(max(time.Since(processStart)-sent, 0), maxRoundTrip)
		c.watch.roundTrip.Store(int64(took))
		c.watch.meanRoundTrip.Add(int64(min(took, longestSample)-c.MeanRoundTrip()) / meanSamples)
		c.watch.answered.Store(int64(sent))
	}
	return nil
}
