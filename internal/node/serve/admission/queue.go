package admission

import (
	"container/heap"
	"time"
)

// A queue is overloaded once it has stood for longer than a failover's backlog does,
// while a newcomer would wait past maxDelay at the pace at which it moves. A short
// queue never is, nor one that a lock has stopped: those that wait there may yet be served.
//
// Newcomers then wait no longer than maxDelay. Refused at once, they would come
// straight back, and their retries would take the CPU from those being served.
const (
	backlogTime = 2 * time.Second
	maxDelay    = time.Second
	shortQueue  = 4 // times its size
	// pace is a moving average of about paceSamples gaps, none counted as over maxGap.
	paceSamples = 64
	maxGap      = 100 * time.Millisecond
)

// queue is a semaphore that serves the oldest first. It has waiters only while
// nothing is free.
type queue struct {
	size, free int
	waiters    waiters
	// formed is when it last got a first waiter, and moved when it last served one.
	formed, moved time.Time
	pace          time.Duration
}

func (q *queue) push(w *waiter, now time.Time) {
	if len(q.waiters) == 0 {
		q.formed, q.moved, q.pace = now, now, 0
	}
	heap.Push(&q.waiters, w)
}

func (q *queue) serve(now time.Time) {
	q.pace += (min(now.Sub(q.moved), maxGap) - q.pace) / paceSamples
	q.moved = now
	heap.Pop(&q.waiters).(*waiter).verdict <- nil
}

func (q *queue) overloaded(now time.Time) bool {
	length := len(q.waiters)
	return length > shortQueue*q.size && time.Duration(length)*q.pace > maxDelay && now.Sub(q.formed) > backlogTime
}

func (q *queue) release() {
	if len(q.waiters) == 0 {
		q.free++
		return
	}
	q.serve(time.Now())
}

func (q *queue) dismiss(reason error) {
	for len(q.waiters) > 0 {
		q.waiters.Pop().(*waiter).verdict <- reason
	}
}

type waiter struct {
	born    time.Time
	verdict chan error
	index   int // in its heap, or -1 once it has a verdict
}

func (w *waiter) wait(deadline time.Time, interrupt <-chan struct{}) (decided bool, err error) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case err := <-w.verdict:
		return true, err
	case <-timer.C:
		return false, ErrOverloaded
	case <-interrupt:
		return false, ErrInterrupted
	}
}

// waiters is a heap.Interface.
type waiters []*waiter

func (h *waiters) Len() int           { return len(*h) }
func (h *waiters) Less(i, j int) bool { return (*h)[i].born.Before((*h)[j].born) }

func (h *waiters) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (h *waiters) Push(x any) {
	w := x.(*waiter)
	w.index = len(*h)
	*h = append(*h, w)
}

func (h *waiters) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	w.index = -1
	return w
}
