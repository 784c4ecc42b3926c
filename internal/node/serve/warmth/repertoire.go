// Package warmth keeps the backends that a failover's backlog will need, and has each plan the primary's
// commonest statements beforehand. A backend's start and first statements cost as much as a hundred
// requests, and a zone that has just taken over another's work has no CPU to spare for that.
//
// No answer to a client depends on anything here.
package warmth

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"zoneproof/internal/link"
	"zoneproof/internal/wire"
)

// Purpose is that of the connection on which a replica gets its primary's Repertoire.
const Purpose link.Purpose = "zoneproof-repertoire/1"

const kindRepertoire link.Kind = 1

const (
	// One request in sampledEvery is counted, among at most countedStatements.
	sampledEvery      = 16
	countedStatements = 256
	// A repertoire has so many statements, of at most so many bytes.
	commonStatements, commonBytes = 32, 4 << 10
	// peakRounds is how many rounds' peaks are kept. The highest quarter, which may be a backlog's, don't count.
	peakRounds = 9
)

// Repertoire is what a shard's next primary should be ready for.
type Repertoire struct {
	// Backends is how many the clients usually hold at their busiest moment of a round.
	Backends int
	// Statements has the commonest first.
	Statements []Statement
}

// Statement is SQL, and the role that sent it.
type Statement struct {
	Role, SQL string
	// Sequence is an interleaved one that it may draw from.
	Sequence string `cbor:",omitempty"`
}

// Tally follows what clients ask of a node. The zero Tally is ready for use.
type Tally struct {
	mu     sync.Mutex
	counts map[kind]*count
	peaks  []int
}

type kind struct {
	role  string
	shape uint64
}

type count struct {
	example Statement
	lately  float64
}

// Sample takes each request. Statements of one shape differ only in their literals.
func (t *Tally) Sample(role string, steps []wire.Step, shapeOf func(*wire.Step) uint64) {
	if rand.N(sampledEvery) != 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[kind]*count{}
	}
	for i := range steps {
		step := &steps[i]
		if step.SQL == "" || len(step.SQL) > commonBytes || step.Flags&^wire.PlainWrite != 0 {
			continue
		}
		id := kind{role, shapeOf(step)}
		if known := t.counts[id]; known != nil {
			known.lately++
		} else if len(t.counts) < countedStatements {
			t.counts[id] = &count{Statement{role, step.SQL, firstSequence(steps[i:])}, 1}
		}
	}
}

// firstSequence looks past a Bind, since it is the Execute that names them.
func firstSequence(steps []wire.Step) string {
	for i := range steps {
		if i > 0 && steps[i].SQL != "" {
			break
		}
		if names := steps[i].Sequences; len(names) > 0 {
			return names[0]
		}
	}
	return ""
}

// EndRound takes the most backends that were held at once. Earlier rounds count for less and less.
func (t *Tally) EndRound(peak int) {
	const kept = 0.75
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peaks = append(t.peaks[max(len(t.peaks)+1-peakRounds, 0):], peak)
	maps.DeleteFunc(t.counts, func(_ kind, c *count) bool {
		c.lately *= kept
		return c.lately < 1-kept
	})
}

// Repertoire sums up the last rounds.
func (t *Tally) Repertoire() (r Repertoire) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.peaks) > 0 {
		r.Backends = slices.Sorted(slices.Values(t.peaks))[len(t.peaks)*3/4]
	}
	counts := slices.SortedFunc(maps.Values(t.counts), func(a, b *count) int { return cmp.Compare(b.lately, a.lately) })
	for _, c := range counts[:min(len(counts), commonStatements)] {
		r.Statements = append(r.Statements, c.example)
	}
	return r
}

// Serve is the link.Handler for Purpose.
func (t *Tally) Serve(ctx context.Context, raw net.Conn, _ string) error {
	ctx, cancel := context.WithTimeout(ctx, askingInterval)
	defer cancel()
	conn := link.New(raw)
	defer link.CloseWith(ctx, conn)()
	conn.Send(kindRepertoire, t.Repertoire())
	_, err := conn.Receive() // the replica says nothing, so this waits for it to leave
	return err
}

func ask(ctx context.Context, dial func(context.Context, link.Purpose) (net.Conn, error)) (r Repertoire, _ error) {
	ctx, cancel := context.WithTimeout(ctx, round)
	defer cancel()
	raw, err := dial(ctx, Purpose)
	if err != nil {
		return r, err
	}
	conn := link.New(raw)
	defer link.CloseWith(ctx, conn)()
	frame, err := conn.Receive()
	if err == nil {
		err = frame.Decode(&r)
	}
	return r, err
}
