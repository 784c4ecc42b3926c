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
)

// Ticket describes a stream that wants a backend.
type Ticket struct {
	Class Class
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

// Enter waits for a place, which Leave gives back.
func (d *Door) Enter(ticket Ticket) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var arrived time.Time
	if ticket.Class.Kind != Uncapped {
		class := d.classes[ticket.Class]
		if class == nil {
			class = &queue{free: d.share, size: d.share}
			d.classes[ticket.Class] = class
		}
		if err := d.take(class, ticket, &arrived); err != nil {
			d.tidy(ticket.Class, class)
			return err
		}
	}
	err := d.take(&d.all, ticket, &arrived)
	if err != nil {
		d.leaveClass(ticket.Class)
	}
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
	heap.Push(&q.waiters, w)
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

// Leave gives back the place that Enter took.
func (d *Door) Leave(class Class) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all.release()
	d.leaveClass(class)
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

// Admitted counts the places that are taken.
func (d *Door) Admitted() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.all.size - d.all.free
}
