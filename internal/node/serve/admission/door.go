package admission

import (
	"math"
	"sync"
	"time"

	"zoneproof/internal/cpu"
)

// Door gives the scheduler a clock, and makes streams wait for its decisions.
type Door struct {
	pause func() time.Duration

	mu      sync.Mutex
	core    *scheduler
	timer   *time.Timer
	ticking bool
}

// Endless is a pause that lets no write in.
const Endless time.Duration = math.MaxInt64

// New makes a Door. Pause says how long writes must gather before they are let in.
func New(limits Limits, pause func() time.Duration) *Door {
	d := &Door{pause: pause}
	d.core = newScheduler(limits, func(st *stream) { go d.open(st) }, cpu.Busy)
	d.timer = time.AfterFunc(time.Hour, d.tick)
	d.timer.Stop()
	return d
}

// Place is a stream's right to a backend.
type Place struct {
	stream
	door *Door
	// Guarded by door.mu. done is nil until the stream first has to wait.
	decided bool
	err     error
	done    chan struct{}
}

// Enter waits until the ticket's Supply has lent a backend, or interrupt yields.
// The stream then counts as running.
func (d *Door) Enter(ticket Ticket, interrupt <-chan struct{}) (*Place, error) {
	p := &Place{stream: stream{Ticket: ticket}, door: d}
	p.decide = p.wake
	pause := d.pause()
	now := d.lock()
	d.core.pause = pause
	d.core.arrive(now, &p.stream)
	if err := p.await(interrupt); err != nil {
		return nil, err
	}
	return p, nil
}

// Run comes before a request goes to PostgreSQL. Row is the same for requests that want
// the same rows, or zero. It waits for the request's turn there, or until interrupt yields.
// It fails with ErrOverloaded if too many are waiting there.
func (p *Place) Run(row uint64, interrupt <-chan struct{}) error {
	now := p.door.lock()
	p.decided = false
	p.door.core.run(now, &p.stream, row)
	return p.await(interrupt)
}

// Rest says that the stream now waits for its client.
func (p *Place) Rest() {
	defer p.door.unlock()
	p.door.core.rest(p.door.lock(), &p.stream)
}

// NoteTimeout says that the stream has a lock_timeout from now on.
func (p *Place) NoteTimeout() {
	p.door.lock()
	defer p.door.unlock()
	p.Timed = true
}

// NotePrepared says that the stream's locks will outlast it.
func (p *Place) NotePrepared() {
	p.door.lock()
	defer p.door.unlock()
	p.prepared = true
}

// TimedOut says that the stream's first request has failed for its lock_timeout.
func (p *Place) TimedOut() {
	p.door.lock()
	defer p.door.unlock()
	p.door.core.timedOut(&p.stream)
}

// Leave gives the place back, after the backend.
func (p *Place) Leave() {
	defer p.door.unlock()
	p.door.core.leave(p.door.lock(), &p.stream)
}

func (p *Place) wake(err error) {
	if p.decided, p.err = true, err; p.done != nil {
		close(p.done)
		p.done = nil
	}
}

// await unlocks the door. Every wait of a stream for the scheduler ends here.
func (p *Place) await(interrupt <-chan struct{}) error {
	d := p.door
	if p.decided {
		d.unlock()
		return p.err
	}
	done := make(chan struct{})
	p.done = done
	d.unlock()
	select {
	case <-done:
	case <-interrupt:
		d.core.interrupt(d.lock(), &p.stream)
		d.unlock()
	}
	return p.err
}

func (d *Door) lock() time.Time {
	d.mu.Lock()
	return time.Now()
}

func (d *Door) unlock() {
	if !d.ticking && d.core.queued+d.core.parked > 0 {
		d.ticking = true
		d.timer.Reset(d.core.tickInterval())
	}
	d.mu.Unlock()
}

func (d *Door) tick() {
	pause := d.pause()
	now := d.lock()
	defer d.unlock()
	d.ticking, d.core.pause = false, pause
	d.core.tick(now)
}

func (d *Door) open(st *stream) {
	began := time.Now()
	err := st.Supply.Open()
	now := d.lock()
	defer d.unlock()
	d.core.opened(now, st, now.Sub(began), err)
}

// Resize changes the limits. Streams that are past them go on.
func (d *Door) Resize(limits Limits) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.limits = limits
}

// Expect says how many backends the shard's last primary usually needed. So many are opened unless the cores are full.
// Only a replica expects any, so its next writers get theirs by a ramp.
func (d *Door) Expect(backends int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.expected, d.core.ramp.armed = backends, backends > 0
}

// ExpectRetry keeps a place for a transaction that has just failed, after it had waited so long.
func (d *Door) ExpectRetry(opening uint64, waited time.Duration) {
	defer d.unlock()
	d.core.retries.expect(d.lock(), opening, waited)
}

// Hold turns away new transactions, waiting or coming, until resume is called. Streams that join
// one from another shard still enter, since a transaction that is open here may wait for them there.
func (d *Door) Hold() (resume func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.hold()
	return sync.OnceFunc(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.core.holds--
	})
}

// Seal makes the present Hold turn away every stream.
func (d *Door) Seal() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.seal()
}

// Watch notes the places that are taken now, and left counts those of them that
// still are. It replaces any earlier watch.
func (d *Door) Watch() (left func() int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.watch()
	return func() int {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.core.watched
	}
}

// Held reports whether a Hold is in force.
func (d *Door) Held() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.core.holds > 0
}

// Waiting counts the streams that wait for a place.
func (d *Door) Waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.core.queued
}

// Behind reports whether a stream has lately had to wait for a backend.
func (d *Door) Behind() bool {
	now := d.lock()
	defer d.unlock()
	return d.core.short(now)
}

// Peak returns the most places that have been taken at once since its last call.
func (d *Door) Peak() (peak int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	peak, d.core.peak = d.core.peak, d.core.held
	return peak
}

// ShortOfBackends is Waiting, if one more backend could help. While over half of
// them are free, streams wait only for their turn at a key or a core.
func (d *Door) ShortOfBackends() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if 2*d.core.held < d.core.limits.Backends {
		return 0
	}
	return d.core.queued
}

// Admitted counts the places that are taken.
func (d *Door) Admitted() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.core.held
}
