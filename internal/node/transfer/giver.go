package transfer

import (
	"context"
	"errors"
	"iter"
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
	slice selection
	// horizon is older than every transaction whose rows the copy may lack.
	horizon string
	// copied has, for each table, the numbers of the rows that the target has.
	copied  []map[version]uint32
	sent    uint32
	deleted int64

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
	for i := range g.tables {
		t, copied := &g.tables[i], map[version]uint32{}
		g.copied = append(g.copied, copied)
		if err := g.run(ctx, t, t.read(g.slice), nil, func(r row) error {
			copied[r.version()] = g.sent
			g.sent++
			return emit(record{table: uint32(i), line: r.line})
		}); err != nil {
			return err
		}
	}
	return nil
}

// deleteRows makes the copy equal to what it deletes.
func (g *giver) deleteRows(ctx context.Context, emit func(record) error) error {
	for i := range g.tables {
		newer, err := g.deleteFrom(ctx, uint32(i))
		if err != nil {
			return err
		}
		for _, number := range g.copied[i] { // first, since a newer row may have the same unique values
			if err := emit(record{table: uint32(i), retracted: number}); err != nil {
				return err
			}
		}
		for r, rest, more := cutRecord(newer); more; r, rest, more = cutRecord(rest) {
			if err := emit(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteFrom returns the records of the rows that the copy lacks, and leaves in copied only those that it must lose.
func (g *giver) deleteFrom(ctx context.Context, table uint32) (newer []byte, _ error) {
	t, copied := &g.tables[table], g.copied[table]
	err := g.run(ctx, t, t.remove(g.slice), []byte(g.horizon), func(r row) error {
		g.deleted++
		g.counted.moving++
		before := len(copied)
		switch delete(copied, r.version()); {
		case len(copied) < before:
		case r.line == nil:
			return errors.New("an old row of " + t.Name + " was not in the copy")
		default:
			newer = record{table: table, line: r.line}.appendTo(newer)
		}
		return nil
	})
	return newer, err
}
