package fleet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

// A deadlock across shards is a cycle that no one PostgreSQL can see. Each session
// with several streams looks for one while it waits: it gives them a random name,
// and follows those that block it from shard to shard. Of a cycle's members, only the
// one with the highest name gives way, so routers need not agree on anything.

// selfPatience is how long a session may wait for itself. Such a cycle often passes through another
// that awaits its advisory lock, and lets go every 2 s so that a concurrent index can be built.
const selfPatience = 5 * time.Second

// searchPatience bounds one search. At each shard it may have to wait out another's question.
const searchPatience = 2 * time.Second

// blocks has those for whom each name waits on one shard, by their names. Searches share it, so it never changes.
type blocks map[uint64][]wire.Waiter

// blockedOn is one wait of a cycle.
type blockedOn struct {
	shard       int
	blocked, by uint64
	doubled     bool
}

// search is one transaction's look at the waits.
type search struct {
	fleet *Fleet
	self  wire.Waiter
	// known has the waits of each shard that has been asked.
	known map[int]blocks
	seen  map[uint64]bool
}

// AwaitDeadlock returns the length of the cycle once a waiting transaction must give way, or zero when ctx
// ends. At each interval it also tells the parts' nodes that the transaction is not idle.
func (f *Fleet) AwaitDeadlock(ctx context.Context, parts []*Stream, interval time.Duration) int {
	name := rand.Uint64() | 1
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() { // a search can outlast the nodes' patience
		for chans.Sleep(ctx, interval) {
			announce(ctx, parts, name, interval)
		}
	}()
	for began := time.Now(); ; {
		cycle := f.findCycle(ctx, parts, name, interval)
		if cycle == nil {
			began = time.Now()
		}
		// Shards answer at different times. Waits that are seen twice held together in between.
		if (len(cycle) > 1 || time.Since(began) > selfPatience) && cycle != nil && slices.Equal(cycle, f.findCycle(ctx, parts, name, interval)) {
			return len(cycle)
		}
		if !chans.Sleep(ctx, interval) {
			return 0
		}
	}
}

// findCycle leaves a cycle within one shard to its PostgreSQL, if that can see it.
func (f *Fleet) findCycle(ctx context.Context, parts []*Stream, name uint64, patience time.Duration) []blockedOn {
	s := &search{fleet: f, self: announce(ctx, parts, name, patience), known: map[int]blocks{}, seen: map[uint64]bool{}}
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	cycle := s.follow(ctx, s.self)
	if !slices.ContainsFunc(cycle, func(b blockedOn) bool { return b.shard != cycle[0].shard || b.doubled }) {
		return nil
	}
	return cycle
}

// announce tells the parts' nodes where the transaction waits. Once a part is out of reach, it
// gives up those that are prepared, so that other routers may settle them.
func announce(ctx context.Context, parts []*Stream, name uint64, patience time.Duration) wire.Waiter {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	self, lost := wire.Waiter{Name: name}, false
	ids := make([]wire.StreamID, len(parts))
	for i, part := range parts {
		self.Doubled = self.Doubled || slices.ContainsFunc(parts[:i], func(other *Stream) bool { return other.Shard() == part.Shard() })
		part.link.mu.Lock()
		lost = lost || part.link.ended || part.epoch < part.link.shard.view.Load().epoch
		if ids[i] = part.id; part.outstanding {
			self.Shards = append(self.Shards, part.Shard())
		}
		part.link.mu.Unlock()
	}
	var calls sync.WaitGroup
	for i, part := range parts {
		waits := wire.Waiting{Stream: ids[i], Waiter: self}
		if lost && part.Err() != nil {
			waits.Waiter = wire.Waiter{}
		}
		calls.Go(func() { // a part that can't be reached is lost, and ends the wait
			_, _ = part.link.call(ctx, wire.Call{Waiting: &waits}, nil)
		})
	}
	calls.Wait()
	return self
}

// follow returns a path from a waiter to the searcher through lower names, last wait first.
func (s *search) follow(ctx context.Context, from wire.Waiter) []blockedOn {
	s.seen[from.Name] = true
	for _, shard := range from.Shards {
		for _, by := range s.blocksOn(ctx, shard)[from.Name] {
			step := blockedOn{shard, from.Name, by.Name, by.Doubled}
			switch {
			case step.by == s.self.Name:
				return []blockedOn{step}
			case step.by < s.self.Name && !s.seen[step.by]:
				if path := s.follow(ctx, by); path != nil {
					return append(path, step)
				}
			}
		}
	}
	return nil
}

func (s *search) blocksOn(ctx context.Context, shard int) blocks {
	if _, asked := s.known[shard]; !asked && shard < len(s.fleet.listed()) {
		on := s.fleet.shard(shard)
		s.known[shard], _ = on.listings.Ask(ctx, struct{}{}, on.listBlocks) // with no answer, no waits
	}
	return s.known[shard]
}

// listBlocks has an answer that grows with the square of a row's waiters, each of which searches.
func (s *shard) listBlocks(ctx context.Context) (blocks, error) {
	answer, err := s.askPrimary(ctx, wire.Call{Blocks: &wire.GetBlocks{}})
	slices.SortFunc(answer.Blocks, func(a, b wire.Block) int { return cmp.Compare(a.By.Name, b.By.Name) })
	found := blocks{}
	for _, block := range answer.Blocks {
		found[block.Blocked] = append(found[block.Blocked], block.By)
	}
	return found, err
}
