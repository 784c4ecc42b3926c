package admission

import (
	"container/heap"
	"time"
)

// entry is a value's membership of one queue.
type entry[T any] struct {
	value T
	rank  int
	at    time.Time
	index int // from 1, and 0 while it is in no queue
}

func (e *entry[T]) before(other *entry[T]) bool {
	if e.rank != other.rank {
		return e.rank < other.rank
	}
	return e.at.Before(other.at)
}

// queue yields the entry with the earliest time, among those of the lowest rank.
type queue[T any] []*entry[T]

func (q *queue[T]) first() *entry[T] { return (*q)[0] }

// set adds an entry, or moves it.
func (q *queue[T]) set(e *entry[T], at time.Time) {
	if e.at = at; e.index == 0 {
		heap.Push(q, e)
	} else {
		heap.Fix(q, e.index-1)
	}
}

func (q *queue[T]) drop(e *entry[T]) {
	if e.index != 0 {
		heap.Remove(q, e.index-1)
	}
}

// due reports whether the first entry's time has come.
func (q *queue[T]) due(now time.Time) bool { return len(*q) > 0 && !q.first().at.After(now) }

func (q *queue[T]) Len() int           { return len(*q) }
func (q *queue[T]) Less(i, j int) bool { return (*q)[i].before((*q)[j]) }

func (q *queue[T]) Swap(i, j int) {
	s := *q
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i+1, j+1
}

func (q *queue[T]) Push(x any) {
	e := x.(*entry[T])
	*q = append(*q, e)
	e.index = len(*q)
}

func (q *queue[T]) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	e.index = 0
	return e
}
