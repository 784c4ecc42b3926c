package limited

import (
	"slices"

	"zoneproof/internal/router/plan/pick"
)

// A pick should end up with the locks of its own rows alone.

// maxUnlocks bounds how often a pick gives its locks up. It is those that let a pick of busy rows finish.
const maxUnlocks = 8

// lockPick locks under a savepoint, since PostgreSQL can free a row in no other way.
func (c *claiming) lockPick() ([]candidate, error) {
	found, err := c.search(c.firstCount())
	if err != nil || len(found) == 0 {
		return nil, err
	}
	if c.Skips && c.wanted == 1 { // its first lock is its last
		return c.lockFrom(found)
	}
	var chosen []candidate
	err = c.s.Co.Tentatively(func(undo func() error) (err error) {
		c.unlock = undo
		chosen, err = c.lockFrom(found)
		return err
	})
	return chosen, err
}

// unlockPushedOut frees all that earlier searches have locked, if a new one leaves any of that out of the first places.
// To keep its order, it must also hold no row after one that it lacks.
func (c *claiming) unlockPushedOut(found []candidate) error {
	first, places := map[string]bool{}, c.wanted
	if c.keepsOrder() {
		places = min(places, len(c.locked))
	}
	for _, row := range found {
		if places > 0 && !c.passed[string(row.version)] {
			first[row.name()] = !row.spared
			places--
		}
	}
	for name := range c.locked {
		if !first[name] && c.unlocks < maxUnlocks {
			clear(c.locked)
			c.unlocks++
			return c.unlock()
		}
	}
	return nil
}

// name stays the same for as long as the row is locked, even if it was locked at a later version.
func (row candidate) name() string {
	if row.identity != nil {
		return string(row.identity)
	}
	return string(row.version)
}

// pickSparing returns what a change's Pick would, but locks only the rows that the change will reach.
func (b *write) pickSparing(change *pick.Change, values Columns) ([][][]byte, error) {
	reached, err := change.Reached(values.Names, values.Casts, values.Typed, len(b.types))
	if err != nil {
		return nil, err
	}
	c, err := b.newClaiming(change.Sparing, values)
	if err != nil {
		return nil, err
	}
	c.reached = reached
	chosen, err := c.lockPick()
	change.Vetted = c.vetted // a spared row may yet come to meet the conditions, which PostgreSQL would not see
	return c.columnsOf(chosen), err
}

// spare marks the rows that the change's conditions leave out. One that has changed since the search stays, for its lock to find that.
func (c *claiming) spare(found []candidate) error {
	picked := found[:min(len(found), c.wanted)]
	if c.vetted = false; c.reached == "" || len(picked) == 0 {
		return nil
	}
	rows, err := c.s.NestedRows(*c.withPicked(c.reached, c.columnsOf(picked), nil), 1)
	if err != nil {
		return err
	}
	reached := slices.Concat(rows...)
	c.vetted = !slices.ContainsFunc(reached, func(version []byte) bool { return version == nil })
	_, left := divide(picked, reached)
	left, _, err = c.sift(c.Check, left)
	spared := map[string]bool{}
	for _, row := range left {
		spared[string(row.version)] = true
	}
	for i := range picked {
		picked[i].spared = spared[string(picked[i].version)]
	}
	return err
}
