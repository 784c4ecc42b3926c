package transfer

import (
	"context"
	"errors"
	"iter"
	"slices"

	"zoneproof/internal/owners"
)

// chunkBytes keeps other answers from waiting long behind one on its link.
const chunkBytes = 256 << 10

// version is a row's place and its author. Once that has committed, no other row can have both.
type version [10]byte

func (r row) version() (v version) {
	copy(v[copy(v[:], r.place):], r.author)
	return v
}

// giver is the source's side of a step.
type giver struct {
	*session
	slice owners.Range
	// horizon is older than every transaction whose rows the copy may lack.
	horizon string
	// copied has, for each table, the numbers of the rows that the target has.
	copied  []map[version]uint32
	sent    uint32
	deleted int64
	kept    consignment

	// next continues the copy or the deletion, and stop ends it. Failure is how it ended.
	next    func() (record, bool)
	stop    func()
	failure error
	unsent  []byte
}

var errStopped = errors.New("nobody takes the rows")

// start has take give the records that some work emits.
func (g *giver) start(ctx context.Context, work func(ctx context.Context, emit func(record) error) error) {
	g.next, g.stop = iter.Pull(func(yield func(record) bool) {
		g.failure = work(ctx, func(r record) error {
			if !yield(r) {
				return errStopped
			}
			return nil
		})
	})
}

// take returns nothing at the end.
func (g *giver) take() ([]byte, error) {
	for len(g.unsent) < chunkBytes {
		r, more := g.next()
		if !more {
			break
		}
		g.unsent = r.appendTo(g.unsent)
	}
	chunk := g.unsent[:min(len(g.unsent), chunkBytes)]
	g.unsent = g.unsent[len(chunk):]
	return chunk, g.failure
}

func (g *giver) copyRows(ctx context.Context, emit func(record) error) error {
	for range g.tables {
		g.copied = append(g.copied, map[version]uint32{})
	}
	return g.runOnEach(ctx, func(t *table) string { return t.read(g.slice) }, nil, func(table int, r row) error {
		g.copied[table][r.version()] = g.sent
		g.sent++
		return emit(record{table: uint32(table), line: r.line})
	})
}

// deleteRows makes the copy equal to what it deletes.
func (g *giver) deleteRows(ctx context.Context, emit func(record) error) error {
	var gone, newer []record
	err := g.runOnEach(ctx, func(t *table) string { return t.remove(g.slice) }, []byte(g.horizon), func(table int, r row) error {
		g.deleted++
		g.counted.moving++
		copied := g.copied[table]
		before := len(copied)
		switch delete(copied, r.version()); {
		case len(copied) < before:
		case r.line == nil:
			return errors.New("an old row of " + g.tables[table].Name + " was not in the copy")
		default:
			newer = append(newer, record{table: uint32(table), line: slices.Clone(r.line)})
		}
		return nil
	})
	if err != nil {
		return err
	}
	for table, copied := range g.copied {
		for _, number := range copied {
			gone = append(gone, record{table: uint32(table), retracted: number})
		}
	}
	for _, r := range slices.Concat(gone, newer) { // in this order, since a newer row may have the same unique values
		if err := emit(r); err != nil {
			return err
		}
	}
	return nil
}
