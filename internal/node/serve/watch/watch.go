// Package watch adds up the time of each key and statement while an operator looks.
// At other times a request pays for one atomic load.
package watch

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

const (
	// A tally that reaches maxEntries forgets its cheaper half.
	maxEntries = 2048
	reported   = 10
	// maxBytes bounds each text or value that a tally keeps.
	maxBytes = 4 << 10
)

// Watches are those under way. The zero value has none.
type Watches struct {
	count atomic.Int32
	mu    sync.Mutex
	all   []*Watch
}

// Watch is one operator's look.
type Watch struct {
	began            waits.Moment
	keys, statements tally
}

type tally map[uint64]*entry

type entry struct {
	id       uint64
	requests uint64
	spent    time.Duration
	// example is a statement that the entry can be named from.
	example wire.Step
}

// Any reports whether there is a reason to call Key and Statement.
func (ws *Watches) Any() bool { return ws.count.Load() > 0 }

// Start begins a watch, which Stop must end.
func (ws *Watches) Start() *Watch {
	w := &Watch{began: waits.Now(), keys: tally{}, statements: tally{}}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all = append(ws.all, w)
	ws.count.Add(1)
	return w
}

// Stop leaves the watch to its caller alone.
func (ws *Watches) Stop(w *Watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all = slices.DeleteFunc(ws.all, func(other *Watch) bool { return other == w })
	ws.count.Add(-1)
}

// Each calls note with every watch.
func (ws *Watches) Each(note func(*Watch)) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range ws.all {
		note(w)
	}
}

// Since is the part of the time since a moment that the watch covers.
func (w *Watch) Since(began waits.Moment) time.Duration {
	return time.Duration(waits.Now() - max(began, w.began))
}

// Key counts a request. The example is the step that named the key.
func (w *Watch) Key(hash uint64, example *wire.Step, spent time.Duration) {
	w.keys.add(hash, example, spent)
}

// Statement counts one run of a statement of that shape.
func (w *Watch) Statement(shape uint64, example *wire.Step, spent time.Duration) {
	w.statements.add(shape, example, spent)
}

// Costliest returns the keys and the statements that took the most time.
func (w *Watch) Costliest() (keys, statements []wire.Cost) {
	for _, e := range w.keys.first(reported) {
		keys = append(keys, wire.Cost{Name: nameKey(e.id, &e.example), Requests: e.requests, Spent: e.spent})
	}
	for _, e := range w.statements.first(reported) {
		statements = append(statements, wire.Cost{Name: Mask(e.example.SQL), Requests: e.requests, Spent: e.spent})
	}
	return keys, statements
}

func (t tally) add(id uint64, example *wire.Step, spent time.Duration) {
	e := t[id]
	if e == nil {
		if len(t) >= maxEntries {
			for _, cheap := range t.first(maxEntries)[maxEntries/2:] {
				delete(t, cheap.id)
			}
		}
		e = &entry{id: id}
		// Copies, since the originals may be parts of a large message.
		e.example.SQL = string([]byte(example.SQL[:min(len(example.SQL), maxBytes)]))
		e.example.Values = slices.Clone(example.Values[:min(len(example.Values), maxBytes)])
		t[id] = e
	}
	e.requests++
	e.spent += spent
}

func (t tally) first(count int) []*entry {
	entries := slices.SortedFunc(maps.Values(t), func(a, b *entry) int { return cmp.Compare(b.spent, a.spent) })
	return entries[:min(len(entries), count)]
}
