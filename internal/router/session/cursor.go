package session

import (
	"bytes"
	"slices"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
)

// cursor is one whose rows the router has read in full, in text format: it is
// WITH HOLD, or no one shard has its rows. So no failover concerns it.
type cursor struct {
	plan.Cursor
	name   string
	portal *portal
	// row is its RowDescription, and settings are those that its rows were spelled under.
	row      message
	settings *setting.Values
	// unfinished says that PostgreSQL would still compute rows, which may depend on any setting or
	// name. outdated says that the transaction had changed one by then.
	unfinished, outdated bool
	// version is that of the catalog under which its reg* values were named.
	version uint64

	rows  spool
	count int64
	// position is the current row's number: 0 before the first, and count+1 after the last.
	position int64
	// failed says that it was moved against its options, after which it can only be closed.
	failed bool
	// skipped rows come before offset in the spool.
	skipped, offset int64
}

// spooled returns the cursor that has a name, if it is the router's.
func (s *session) spooled(name string) *cursor {
	if p := s.names.portals[name]; p != nil && p.deferred != nil {
		return p.deferred.cursor
	}
	return nil
}

// PostgreSQL would run such a query only as far as it is fetched, unless it is held past a commit.
var errCursorEffects = unsupported("in a transaction block, nextval or a user's volatile function is not supported in a cursor that is held or on several shards",
	"Declare it WITH HOLD outside the block, or make the function STABLE.")

func (s *session) declare(c call) error {
	name := c.plan.Name
	// PostgreSQL checks what a cursor's query may not do.
	if err := s.describeStatement(c.statement); err != nil {
		return err
	}
	if s.tx.inBlock() && (c.plan.Writes || c.plan.Volatile) {
		return errCursorEffects
	}
	if err := s.names.admitPortal(name, len(name)+spoolMemory); err != nil {
		return err
	}
	s.state()
	s.sweepCursors()
	cur := &cursor{Cursor: c.plan.Cursor, name: name, settings: s.settings.current, rows: spool{shared: &s.spooledExtents}}
	cur.unfinished, cur.version = s.tx.inBlock(), s.catalog().Version
	body, offset := plan.Body(c.sql)
	params, _ := cutResultFormats(c.values)
	err := s.runNested(&statement{sql: body, types: c.description.params}, append(params, 0, 0), cur.take)
	if err == nil {
		err = cur.rows.finish()
	}
	if err != nil {
		cur.rows.close()
		return shifted(err, offset)
	}
	weighed := &statement{bytes: len(cur.row) + int(min(cur.rows.size, spoolMemory))}
	cur.portal = &portal{plan: cursorPlan, deferred: &deferred{statement: weighed, cursor: cur}}
	s.setPortal(name, cur.portal)
	s.kept.cursors = append(s.kept.cursors, cur)
	s.out.tag(c.plan.Tag)
	return nil
}

func (c *cursor) take(client *output, m message) error {
	switch m.kind() {
	case msgRowDescription:
		c.row = bytes.Clone(m)
	case msgDataRow:
		c.count++
		return c.rows.add(m)
	case msgNotice:
		client.pass(m)
	}
	return nil
}

// formats are those of the cursor's rows, unless a Bind of a FETCH gives others.
func (c *cursor) formats() []int16 {
	if c.Binary {
		return []int16{1}
	}
	return nil
}

func (c *cursor) description() message { return withFormats(c.row, bindValues(nil, c.formats())) }

// rowAt returns a row by its number, until the next call.
func (c *cursor) rowAt(number int64) (m message, err error) {
	for ; c.skipped >= number; c.skipped-- {
		if c.offset, err = c.rows.before(c.offset); err != nil {
			return nil, err
		}
	}
	for ; c.skipped < number; c.skipped++ {
		if m, c.offset, err = c.rows.after(c.offset); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (s *session) closeCursor(p *plan.Plan) error {
	if _, err := s.names.portal([]byte(p.Name)); err != nil {
		return err
	}
	s.setPortal(p.Name, nil)
	s.sweepCursors()
	s.out.tag(p.Tag)
	return nil
}

// endPortals drops a transaction's portals, but for the held cursors of one that has committed.
func (s *session) endPortals(committed bool) {
	if s.kept == nil {
		s.names.dropPortals(0)
		return
	}
	for _, c := range s.kept.cursors {
		if committed && c.Hold {
			c.portal.serial = 0 // older than any transaction
			c.unfinished = false
		}
	}
	s.names.dropPortals(0)
	s.sweepCursors()
}

func (s *session) closeCursors() {
	if s.kept == nil {
		return
	}
	for _, c := range s.kept.cursors {
		if s.spooled(c.name) == c {
			replace(&s.names, &s.names.portals, c.name, nil)
		}
	}
	s.sweepCursors()
}

// sweepCursors frees the rows of those that have lost their names. No batch may
// be pending, since its failure would give the names back.
func (s *session) sweepCursors() {
	s.kept.cursors = slices.DeleteFunc(s.kept.cursors, func(c *cursor) bool {
		closed := s.spooled(c.name) != c
		if closed {
			c.rows.close()
		}
		return closed
	})
}
