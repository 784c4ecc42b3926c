package audit

import (
	"errors"
	"fmt"
	"hash/maphash"
	"sync"

	"zoneproof/internal/changes"
	"zoneproof/internal/owners"
)

// tenures follows one shard's steps, and requires each line to be labelled as they say.
type tenures struct {
	tenure owners.Tenure
	// step is set until its last line.
	step *changes.Moved
}

// check is told whether the line begins a transaction.
func (t *tenures) check(c *changes.Change, begins bool) error {
	want := t.tenure
	switch {
	case c.Snapshot && (c.Moved != nil) != (c.Op == changes.Move):
		return errors.New("a snapshot's line is wrongly marked as moved or not")
	case c.Snapshot:
	case c.Op == changes.Move:
		if !begins || c.Moved == nil || c.Moved.Step <= t.tenure || (c.Moved.From == c.Shard) == (c.Moved.To == c.Shard) {
			return fmt.Errorf("no such step can begin here, in tenure %d", t.tenure)
		}
		t.step = c.Moved
	case t.step == nil && c.Moved == nil:
	case t.step == nil || c.Moved == nil || *c.Moved != *t.step:
		return errors.New("a line is marked as moved otherwise than the first of its transaction")
	case c.Op == changes.Update || c.Op == changes.Truncate || c.Op == changes.Insert && c.Moved.From == c.Shard:
		return fmt.Errorf("no step makes this %s", c.Op)
	case c.Moved.To == c.Shard:
		want = c.Moved.Step
	}
	if c.Tenure != want {
		return fmt.Errorf("a line should have the tenure %d", want)
	}
	if c.Last && t.step != nil {
		*t = tenures{tenure: t.step.Step}
	}
	return nil
}

// cargo has, for each table, the sum of the hashes of the rows that a step has added, less those that it has removed.
type cargo map[string]uint64

func (c cargo) add(table string, row Row)    { c[table] += maphash.String(lineSeed, row.String()) }
func (c cargo) remove(table string, row Row) { c[table] -= maphash.String(lineSeed, row.String()) }

// handOvers requires each step's target to get just the rows that its source gave up. A row that a step lost
// or spoiled would otherwise go unnoticed, since the stream and the tables would agree.
type handOvers struct {
	mu sync.Mutex
	// halves are of the steps that only one shard has delivered.
	halves map[changes.Moved]cargo
}

// settle compares the tables that both shards' copies could follow.
func (h *handOvers) settle(step changes.Moved, half cargo) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	other, found := h.halves[step]
	if !found {
		h.halves[step] = half
		return nil
	}
	delete(h.halves, step)
	for table, sum := range half {
		if rest, followed := other[table]; followed && sum+rest != 0 {
			return fmt.Errorf("in step %d, shard %d got other rows of %s than shard %d gave up", step.Step, step.To, table, step.From)
		}
	}
	return nil
}

// applyMoved is apply for a line of a step.
func (r *replica) applyMoved(c *changes.Change) (err error) {
	if c.Op == changes.Move {
		r.cargo = cargo{}
		for name := range r.tables {
			r.cargo[name] = 0
		}
	} else {
		err = r.applyLine(c)
	}
	if err != nil || !c.Last {
		return err
	}
	half := r.cargo
	r.cargo = nil
	for name, t := range r.tables {
		if t.stale {
			delete(half, name)
		}
	}
	return r.steps.settle(*c.Moved, half)
}
