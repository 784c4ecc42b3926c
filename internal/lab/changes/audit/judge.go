package audit

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"zoneproof/internal/changes"
)

var lineSeed = maphash.MakeSeed()

// judge takes one shard's lines as any number of consumers deliver them, one
// after another, and applies each position once.
type judge struct {
	shard   int
	copy    mirror
	tenures tenures
	// previous is the latest line, and midway says that its transaction goes on.
	previous changes.Position
	midway   bool
	// through is as far as any consumer has come.
	through changes.Position
	// recent are the lines that a consumer may yet be given again, and again are
	// those of them that the present one must be, next.
	recent, again []seen

	changes, repeats int
}

// mirror is what a consumer makes of the lines.
type mirror interface {
	apply(*changes.Change) error
	// reset empties it, for a snapshot.
	reset()
}

func (r *replica) reset() { r.tables, r.cargo = map[string]*table{}, nil }

type seen struct {
	position changes.Position
	hash     uint64
}

// newJudges returns a maker of those of one cluster's shards.
func newJudges(rules *Rules) func(shard int) *judge {
	steps := &handOvers{halves: map[changes.Moved]cargo{}}
	return func(shard int) *judge {
		return &judge{shard: shard, copy: &replica{rules: rules, tables: map[string]*table{}, steps: steps}}
	}
}

// resume announces a consumer that starts after a position. No later one may start before it.
func (j *judge) resume(after changes.Position) {
	j.recent = slices.DeleteFunc(j.recent, func(s seen) bool { return !after.Before(s.position) })
	j.again = j.recent
}

// take judges a batch, whose Through is zero inside a snapshot.
func (j *judge) take(batch changes.Batch) error {
	for line := range batch.Lines() {
		if err := j.takeLine(line); err != nil {
			return fmt.Errorf("shard %d: %w: %.300s", j.shard, err, line[:len(line)-1])
		}
	}
	if len(j.again) > 0 && !batch.Through.Before(j.again[0].position) {
		return fmt.Errorf("shard %d: a resumed consumer missed %s", j.shard, j.again[0].position)
	}
	if j.through.Before(batch.Through) {
		j.through = batch.Through
	}
	return nil
}

func (j *judge) takeLine(line changes.Line) error {
	c, err := line.Decode()
	if err != nil {
		return err
	}
	this := seen{position: c.Position, hash: maphash.Bytes(lineSeed, line)}
	switch {
	case c.Shard != j.shard:
		return errors.New("a line is of another shard")
	case c.Snapshot && (c.Position.Ordinal == 1 || c.Position.Commit != j.previous.Commit):
		j.copy.reset()
		j.tenures = tenures{tenure: c.Tenure}
		j.previous, j.midway, j.through, j.recent, j.again = changes.Position{}, false, changes.Position{}, nil, nil
	case len(j.again) > 0:
		return j.takeRepeat(this)
	}
	if err := j.checkOrder(&c); err != nil {
		return err
	}
	if err := j.tenures.check(&c, !j.midway); err != nil {
		return err
	}
	j.previous, j.midway = c.Position, !c.Last
	if !c.Snapshot {
		j.recent = append(j.recent, this)
		j.changes++
	}
	return j.copy.apply(&c)
}

func (j *judge) takeRepeat(this seen) error {
	switch first := j.again[0]; {
	case this.position != first.position:
		return fmt.Errorf("a resumed consumer got this where an earlier one got %s", first.position)
	case this.hash != first.hash:
		return errors.New("a repeated position has other content")
	}
	j.again = j.again[1:]
	j.repeats++
	return nil
}

// checkOrder uses the form of a position, which shows a line missing from a transaction.
func (j *judge) checkOrder(c *changes.Change) error {
	p, begins := c.Position, c.Position.Commit != j.previous.Commit
	switch {
	case !j.previous.Before(p):
		return fmt.Errorf("a line is out of order, after %s", j.previous)
	case !j.through.Before(p):
		return fmt.Errorf("a line came after the stream had passed it, at %s", j.through)
	case begins == j.midway:
		return fmt.Errorf("the line before this one, at %s, has the wrong \"last\", or lines are missing", j.previous)
	case c.Snapshot && c.Last: // its position is the one to resume after
	case begins && p.Ordinal != 1, !begins && p.Ordinal != j.previous.Ordinal+1:
		return fmt.Errorf("lines are missing after %s", j.previous)
	}
	return nil
}
