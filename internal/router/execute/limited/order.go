package limited

import (
	"slices"

	"zoneproof/internal/router/plan"
)

// Transactions that all lock in one order never deadlock on PostgreSQL, which locks a sorted query's rows one by one.
// One statement for them all would go by shard. So a sorted pick waits for a row only while it holds none after it.

// maxRetriedRows bounds the work of that. Each row that is busy or has changed counts all the rows after it. Past this, the pick goes by shard.
const maxRetriedRows = 10_000

func (c *claiming) keepsOrder() bool { return c.Try != "" && c.retried < maxRetriedRows }

// lockRows returns the rows that it has locked, and those that it has missed. It may stop at one that has changed.
func (c *claiming) lockRows(rows []candidate) (locked, missed []candidate, err error) {
	for len(rows) > 1 && c.keepsOrder() {
		free, err := c.lockFree(rows)
		if locked, rows = append(locked, rows[:free]...), rows[free:]; err != nil || len(rows) == 0 {
			return locked, missed, err
		}
		c.retried += len(rows)
		got, lost, err := c.sift(c.Lock, rows[:1])
		if locked, missed, rows = append(locked, got...), append(missed, lost...), rows[1:]; err != nil {
			return nil, nil, err
		}
		if _, changed, err := c.sift(c.Check, lost); err != nil || len(changed) > 0 {
			return locked, missed, err
		}
	}
	got, lost, err := c.sift(c.Lock, rows)
	return append(locked, got...), append(missed, lost...), err
}

// lockFree locks the rows before the first that it can't have at once, and returns their number.
func (c *claiming) lockFree(rows []candidate) (free int, err error) {
	err = c.s.Co.Tentatively(func(undo func() error) error {
		for free = len(rows); free > 0; {
			got, lost, err := c.sift(c.Try, rows[:free])
			if err != nil || len(lost) == 0 {
				return err
			}
			free = slices.IndexFunc(rows, func(row candidate) bool { return slices.Equal(row.version, lost[0].version) })
			if free == len(got) && len(lost) == 1 { // it was the last
				return nil
			}
			if err := undo(); err != nil {
				return err
			}
		}
		return nil
	})
	return free, err
}

// lockAhead locks the rows of a statement's sorted subquery, if that can be a pick.
func (b *write) lockAhead(scope plan.Scope, sql string) error {
	source, err := b.s.Planner.Pick(scope, sql, len(b.types), Tables(b.s, scope))
	if err != nil {
		return err
	}
	queries, err := source.LockAhead()
	if err != nil || queries == nil {
		return err
	}
	if objection, err := b.x.Shards.Objection(queries.Find); err != nil || objection != "" { // it names the outer row
		return err
	}
	c, err := b.newClaiming(queries, Columns{})
	if err == nil {
		_, err = c.lockPick()
	}
	return err
}
