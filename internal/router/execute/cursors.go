package execute

import (
	"cmp"
	"slices"

	"zoneproof/internal/router/execute/cursor"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/spool"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
)

var errFetchInCode = pgmsg.Unsupported("code that uses a cursor which it has not opened is not supported while one is held or on several shards",
	"Send FETCH as a statement of its own, or close that cursor first.")

// spooled is the executor of a cursor whose rows the router holds.
type spooled struct{ *cursor.Cursor }

func (c spooled) run(s *Session, _ *portal, maxRows uint32) error { return c.Execute(s.Env, maxRows) }

func declare(s *Session, p *portal, _ uint32) error {
	name := p.plan.Name
	// PostgreSQL checks what a cursor's query may not do.
	if err := s.describeStatement(p.statement); err != nil {
		return err
	}
	if err := cmp.Or(cursor.Check(s.Env, p.plan), s.admitCursor(name, len(name)+spool.Memory)); err != nil {
		return err
	}
	s.names.sweepCursors()
	body, offset := plan.Body(p.statement.sql)
	params, _ := pgmsg.CutResultFormats(p.values)
	c, err := cursor.Declare(s.Env, p.plan, executor.Query{SQL: body, Types: p.statement.description.params, Values: append(params, 0, 0)})
	if err != nil {
		return pgmsg.Shifted(err, offset)
	}
	declared := &portal{name: name, plan: executor.CursorPlan, executor: spooled{c}}
	s.setPortal(name, declared)
	s.names.cursors = append(s.names.cursors, declared)
	s.Out.Tag(p.plan.Tag)
	return nil
}

func fetch(s *Session, p *portal, maxRows uint32) error {
	c := s.names.spooled(p.plan.Name)
	if c == nil {
		return pgmsg.NewError(pgmsg.CodeNoPortal, "cursor %q does not exist", p.plan.Name)
	}
	_, formats := pgmsg.CutResultFormats(p.values)
	return c.Fetch(s.Env, p.plan, p.simple(), formats, maxRows)
}

// describeFetch describes a FETCH or MOVE of a spooled cursor.
func describeFetch(c *cursor.Cursor, st *statement) *description {
	if st.plan.Tag == "MOVE" {
		return &description{params: st.types, row: pgmsg.AppendMessage(nil, pgmsg.NoData)}
	}
	return &description{params: st.types, row: c.Row()}
}

func closeCursor(s *Session, p *portal, _ uint32) error {
	if _, err := s.names.portal([]byte(p.plan.Name)); err != nil {
		return err
	}
	s.setPortal(p.plan.Name, nil)
	s.names.sweepCursors()
	s.Out.Tag(p.plan.Tag)
	return nil
}

// cursor is nil unless the portal is a spooled one.
func (p *portal) cursor() *cursor.Cursor {
	c, _ := p.executor.(spooled)
	return c.Cursor
}

// spooled returns the cursor that has a name, if it is the router's.
func (n *namespace) spooled(name string) *cursor.Cursor {
	if p := n.portals.get(name); p != nil {
		return p.cursor()
	}
	return nil
}

func (n *namespace) has(p *portal) bool { return n.portals.get(p.name) == p }

func (n *namespace) hasSpooled() bool { return slices.ContainsFunc(n.cursors, n.has) }

func (n *namespace) outdateCursors() {
	for _, p := range n.cursors {
		p.cursor().Outdate()
	}
}

// endPortals drops a transaction's portals, but for the held cursors of one that has committed.
func (n *namespace) endPortals(committed bool) {
	for _, p := range n.cursors {
		if committed && p.cursor().Committed() {
			p.serial = 0 // older than any transaction
		}
	}
	n.dropPortals(0)
	n.sweepCursors()
}

func (n *namespace) closeCursors() {
	for _, p := range n.cursors {
		if n.has(p) {
			replace(n, &n.portals, p.name, nil)
		}
	}
	n.sweepCursors()
}

// sweepCursors frees the rows of those that have lost their names. No pipeline may
// be pending, since its failure would give the names back.
func (n *namespace) sweepCursors() {
	n.cursors = slices.DeleteFunc(n.cursors, func(p *portal) bool {
		if !n.has(p) {
			p.cursor().Close()
		}
		return !n.has(p)
	})
}
