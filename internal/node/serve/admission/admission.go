// Package admission decides which new streams get one of a node's backends,
// oldest first, so that no key and no kind of work can take them all.
package admission

import (
	"container/heap"
	"errors"
	"sync"
	"time"
)

const (
	maxWaiting      = 32 << 10
	maxWaitingBytes = 256 << 20
	// A class may hold this fraction of the backends, and no fewer than minShare.
	shareDivisor = 4
	minShare     = 2

	// Each commit of a row wakes all that wait for it, so sixteen writers of one
	// row cost PostgreSQL three times the CPU of four, and commit less. A key's
	// brief writes therefore pass through a narrow lane. One that turns out slow
	// stops counting, so that it doesn't hold up the key's other rows.
	laneWidth = 4
	laneTime  = 25 * time.Millisecond
)

// The ways in which Enter fails.
var (
	ErrOverloaded  = errors.New("no backend came free in time")
	ErrHeld        = errors.New("new transactions are being held")
	ErrInterrupted = errors.New("the wait for a backend was interrupted")
)

// Class is a group of streams that shares a cap. The zero Class has none.
type Class struct {
	Kind Kind
	Key  uint64
}

// Kind is a kind of Class. A key's reads have a cap of their own, so that they
// don't queue behind writers that wait for one row.
type Kind uint8

// The kinds of class.
const (
	Uncapped Kind = iota
	KeyReads
	KeyWrites
	ManyShards
	keyLane
)

// Ticket describes a stream that wants a backend.
type Ticket struct {
	Class Class
	// Brief marks a key's write that commits without waiting for its client.
	Brief bool
	// Waited is its age so far, and Patience how much longer it may wait.
	Waited, Patience time.Duration
	// Bytes is the memory that it holds meanwhile.
	Bytes int
	// Interrupt ends the wait when it yields.
	Interrupt <-chan struct{}
}

// Door admits streams. A stream first takes a place in its class, and keeps it
// while it waits for a place among all.
type Door struct {
	Turns Turns
	share int

	mu           sync.Mutex
	all          queue
	classes      map[Class]*queue
	waiting      int
	waitingBytes int
	holds        int
}

// New makes a Door for a number of backends.
func New(backends int) *Door {
	return &Door{share: max(backends/shareDivisor, minShare), all: queue{free: backends, size: backends}, classes: map[Class]*queue{}}
}

// Place is a stream's share of the backends.
type Place struct {
	door  *Door
	class Class
	// lane is set while the stream counts against its key's lane.
	lane *time.Timer
}

// Enter waits for a place.
func (d *Door) Enter(ticket Ticket) (*Place, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var arrived time.Time
	if err := d.enterClass(ticket.Class, d.share, ticket, &arrived); err != nil {
		return nil, err
	}
	place := &Place{door: d, class: ticket.Class}
	var err error
	if ticket.Brief {
		if err = d.enterClass(place.laneClass(), laneWidth, ticket, &arrived); err == nil {
			place.lane = time.AfterFunc(laneTime, place.overstay)
		}
	}
	if err == nil {
		err = d.take(&d.all, ticket, &arrived)
	}
	if err != nil {
		place.leaveClasses()
		return nil, err
	}
	return place, nil
}

func (d *Door) enterClass(class Class, size int, ticket Ticket, arrived *time.Time) error {
	if class.Kind == Uncapped {
		return nil
	}
	q := d.classes[class]
	if q == nil {
		q = &queue{free: size, size: size}
		d.classes[class] = q
	}
	err := d.take(q, ticket, arrived)
	d.tidy(class, q)
	return err
}

// take releases the lock while it waits.
func (d *Door) take(q *queue, ticket Ticket, arrived *time.Time) error {
	switch {
	case d.holds > 0:
		return ErrHeld
	case q.free > 0:
		q.free--
		return nil
	case d.waiting >= maxWaiting || d.waitingBytes+ticket.Bytes > maxWaitingBytes:
		return ErrOverloaded
	case arrived.IsZero():
		*arrived = time.Now()
	}
	w := &waiter{born: arrived.Add(-ticket.Waited), verdict: make(chan error, 1)}
	now := time.Now()
	if q.overloaded(now) {
		ticket.Patience = min(ticket.Patience, maxDelay)
	}
	q.push(w, now)
	d.waiting, d.waitingBytes = d.waiting+1, d.waitingBytes+ticket.Bytes
	d.mu.Unlock()
	decided, err := w.wait(arrived.Add(ticket.Patience), ticket.Interrupt)
	d.mu.Lock()
	d.waiting, d.waitingBytes = d.waiting-1, d.waitingBytes-ticket.Bytes
	if decided {
		return err
	}
	if w.index < 0 {
		return <-w.verdict
	}
	heap.Remove(&q.waiters, w.index)
	return err
}

// Leave gives the place back.
func (p *Place) Leave() {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	p.door.all.release()
	p.leaveClasses()
}

func (p *Place) leaveClasses() {
	p.leaveLane()
	p.door.leaveClass(p.class)
}

func (p *Place) laneClass() Class { return Class{Kind: keyLane, Key: p.class.Key} }

func (p *Place) overstay() {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	p.leaveLane()
}

func (p *Place) leaveLane() {
	if p.lane != nil {
		p.lane.Stop()
		p.lane = nil
		p.door.leaveClass(p.laneClass())
	}
}

func (d *Door) leaveClass(class Class) {
	if q := d.classes[class]; q != nil {
		q.release()
		d.tidy(class, q)
	}
}

func (d *Door) tidy(class Class, q *queue) {
	if q.free == q.size && d.classes[class] == q {
		delete(d.classes, class)
	}
}

// Hold turns away all that wait, and all that come until resume is called.
func (d *Door) Hold() (resume func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holds++
	d.all.dismiss(ErrHeld)
	for _, class := range d.classes {
		class.dismiss(ErrHeld)
	}
	return sync.OnceFunc(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.holds--
	})
}

// Held reports whether a Hold is in force.
func (d *Door) Held() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holds > 0
}

// Waiting counts the streams that wait for a place.
func (d *Door) Waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting
}

// Admitted counts the places that are taken.
func (d *Door) Admitted() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.all.size - d.all.free
}
