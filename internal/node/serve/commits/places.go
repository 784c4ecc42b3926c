package commits

import (
	"container/list"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// keptRefusals outlasts the time that routers take to roll back what was refused.
const keptRefusals = 4096

// Places are the room that PostgreSQL has for prepared parts. A part takes one before it is prepared, and keeps it until it is finished.
//
// Those that must wait get theirs in the order of arrival. A transaction's prepares reach all of its shards at about
// the same time, so the parts that hold places belong to earlier transactions, which wait for no later one.
type Places struct {
	mu    sync.Mutex
	most  int
	taken map[string]struct{}
	// waiting has a *Claim for each that has none, and moved is when one was last taken.
	waiting list.List
	moved   time.Time
	// refused has the parts that are known never to have been prepared.
	refused *simplelru.LRU[string, struct{}]
}

func newPlaces() *Places {
	refused, _ := simplelru.NewLRU[string, struct{}](keptRefusals, nil) // fails only for size 0
	return &Places{taken: map[string]struct{}{}, refused: refused}
}

// Claim is a part's request for a place. It must end with Drop, unless the part is prepared.
type Claim struct {
	// Granted is closed once it has one.
	Granted chan struct{}

	places *Places
	gid    string
	turn   *list.Element
}

// Claim asks for one of so many places.
func (ps *Places) Claim(gid string, most int) *Claim {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	c := &Claim{Granted: make(chan struct{}), places: ps, gid: gid}
	c.turn, ps.most = ps.waiting.PushBack(c), most
	ps.refused.Remove(gid)
	ps.grant()
	return c
}

// Still says for how long no place has changed hands.
func (ps *Places) Still() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return time.Since(ps.moved)
}

// Drop gives up a claim. Certain says that PostgreSQL cannot have prepared its part.
func (c *Claim) Drop(certain bool) {
	ps := c.places
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if certain {
		ps.refused.Add(c.gid, struct{}{})
	}
	if c.turn != nil {
		ps.waiting.Remove(c.turn)
		return
	}
	delete(ps.taken, c.gid)
	ps.grant()
}

// WasRefused reports, once, that a part has nothing to roll back.
func (ps *Places) WasRefused(gid string) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.refused.Remove(gid)
}

// occupy takes a part that is prepared, with a claim or without.
func (ps *Places) occupy(gid string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.refused.Remove(gid)
	if _, claimed := ps.taken[gid]; !claimed {
		ps.taken[gid], ps.moved = struct{}{}, time.Now()
	}
}

func (ps *Places) vacate(gid string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.taken, gid)
	ps.grant()
}

func (ps *Places) grant() {
	for ps.waiting.Len() > 0 && len(ps.taken) < ps.most {
		c := ps.waiting.Remove(ps.waiting.Front()).(*Claim)
		c.turn, ps.taken[c.gid], ps.moved = nil, struct{}{}, time.Now()
		close(c.Granted)
	}
}
