package sequence

import (
	"context"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// The sequence of a shard key lives on shard 0. A router's sessions share their draws from it, and a busy router
// draws a little ahead. Its clients' keys still rise, whatever else they do to the sequence. See journal/decisions/leaving-shard-0.md.

const (
	stockLife = wire.StockLife
	// A router draws ahead only if it has needed so many keys in that time, for clients that met.
	busyKeys = 20
	// maxAhead bounds how many.
	maxAhead = 2000
	// drawPatience bounds the wait for another session's draw, which no search for deadlocks sees.
	drawPatience = 200 * time.Millisecond
)

// Stock has the keys that a router has drawn and not yet used. The zero value is ready, and safe for concurrent use.
type Stock struct {
	mu      sync.Mutex
	shelves map[string]*shelf
	// rivals counts the open transactions that may use such a sequence in another way, and rivaled is when the last one ended.
	rivals  int
	rivaled time.Time
}

// shelf is for one sequence.
type shelf struct {
	keys [][]byte
	// right and asked are those of the draw that gave them.
	right Right
	asked time.Time
	// drawing is set during a draw, and closed at its end. Wanted counts the keys that statements are waiting for.
	drawing chan struct{}
	wanted  int
	// given counts the keys since a time, and before those of the stockLife before that. Met is when two statements last met.
	given, before int
	since, met    time.Time
}

// Right is what PostgreSQL judges a draw by. Only those with equal rights share one.
type Right struct {
	Role, SQL string
	Catalog   uint64
}

// Order asks for some keys.
type Order struct {
	Sequence string
	Right    Right
	Count    int
	// Since is when the session came to this router. Another may have given it any key from before.
	Since time.Time
	// Draw returns so many keys from shard 0, in order.
	Draw func(count int) ([][]byte, error)
}

// Take returns keys, and when they were asked for. It returns none and no error if the session must draw for itself, as a rival.
func (s *Stock) Take(ctx context.Context, o Order) ([][]byte, waits.Moment, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	came, sh := time.Now(), s.shelfOf(o.Sequence)
	sh.wanted += o.Count
	defer func() { sh.wanted -= o.Count }()
	for !s.suits(sh, &o, came) {
		if sh.drawing == nil {
			if err := s.draw(sh, &o); err != nil {
				return nil, 0, err
			}
			break
		}
		drawing := sh.drawing
		sh.met = time.Now()
		s.mu.Unlock()
		chans.SleepUnless(ctx, drawPatience-time.Since(came), drawing)
		if s.mu.Lock(); !chans.Closed(drawing) {
			return nil, 0, nil
		}
	}
	return sh.give(o.Count), waits.Now() - waits.Moment(time.Since(sh.asked)), nil
}

func (s *Stock) shelfOf(sequence string) *shelf {
	if s.shelves[sequence] == nil {
		kept := map[string]*shelf{sequence: {}}
		for name, sh := range s.shelves {
			if sh.wanted > 0 || time.Since(sh.asked) < time.Second {
				kept[name] = sh
			}
		}
		s.shelves = kept
	}
	return s.shelves[sequence]
}

// suits reports whether a shelf's keys lie beyond every one that this router's clients may have known of when a statement came.
func (s *Stock) suits(sh *shelf, o *Order, came time.Time) bool {
	unrivaled := s.rivals == 0 && sh.asked.After(s.rivaled) && sh.asked.After(o.Since) && came.Sub(sh.asked) < stockLife
	return len(sh.keys) >= o.Count && sh.right == o.Right && (unrivaled || sh.asked.After(came))
}

// draw replaces a shelf's keys. It gives up mu meanwhile.
func (s *Stock) draw(sh *shelf, o *Order) (err error) {
	count, asked := sh.wanted, time.Now()
	if sh.before >= busyKeys && asked.Sub(sh.met) < stockLife && s.rivals == 0 && asked.Sub(s.rivaled) > stockLife && len(sh.keys) < o.Count {
		count += min(sh.before/2, maxAhead)
	}
	sh.keys, sh.drawing = nil, make(chan struct{})
	s.mu.Unlock()
	var keys [][]byte
	defer func() {
		s.mu.Lock()
		close(sh.drawing)
		sh.keys, sh.right, sh.asked, sh.drawing = keys, o.Right, asked, nil
	}()
	if keys, err = o.Draw(count); err != nil {
		keys = nil
	}
	return err
}

func (sh *shelf) give(count int) [][]byte {
	if age := time.Since(sh.since); age >= stockLife {
		sh.before, sh.given, sh.since = sh.given/int(age/stockLife), 0, time.Now()
	}
	keys := sh.keys[:count:count]
	sh.keys, sh.given = sh.keys[count:], sh.given+count
	return keys
}

// Rivalry is one transaction's other use of the sequences on shard 0. The zero value has made none.
type Rivalry struct {
	stock *Stock
	// sets says that it may set one, and fresh that no Outlast has followed the last such statement.
	sets, fresh bool
}

// Begin comes before a statement that may draw from one, or set that of a key. No key is given that was drawn before the transaction's end.
func (r *Rivalry) Begin(s *Stock, sets bool) {
	r.sets, r.fresh = r.sets || sets, r.fresh || sets
	if r.stock == nil {
		r.stock = s
		s.mu.Lock()
		defer s.mu.Unlock()
		s.rivals++
	}
}

// Begun reports whether the transaction has run such a statement.
func (r *Rivalry) Begun() bool { return r.stock != nil }

// Outlast follows a setval, and returns once no other router gives a key that it drew before.
func (r *Rivalry) Outlast() {
	if r.fresh {
		r.fresh = false
		time.Sleep(wire.SetvalPause)
	}
}

// End follows the commit or the rollback. It outlasts those keys too, since a cursor or a deferred trigger calls its setval late.
func (r *Rivalry) End() {
	s := r.stock
	if s == nil {
		return
	}
	if r.sets {
		time.Sleep(wire.SetvalPause)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rivals, s.rivaled, *r = s.rivals-1, time.Now(), Rivalry{}
}
