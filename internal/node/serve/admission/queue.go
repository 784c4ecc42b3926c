package admission

import (
	"container/heap"
	"time"
)

// queue is a semaphore that serves the oldest first. It has waiters only while
// nothing is free.
type queue struct {
	size, free int
	waiters    waiters
}

func (q *queue) release() {
	if len(q.waiters) == 0 {
		q.free++
		return
	}
	heap.Pop(&q.waiters).(*waiter).verdict <- nil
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
