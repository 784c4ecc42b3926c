package execute

import (
	"encoding/binary"
	"slices"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/resume"
)

// Carried is what a session behind a door has of statements and portals, as another router needs it.
type Carried struct {
	s *Session
	// touched has the names whose statements the door may not have.
	touched map[string]struct{}
	// sizes has those of the statements that it keeps, and bytes their sum.
	sizes map[string]int
	bytes int
	// tooLarge has the names of those that it has no room for.
	tooLarge map[string]struct{}
}

// maxKeptBytes leaves room for the rest of a session.
const maxKeptBytes = protocol.MaxKeptBytes / 2

// Carry starts to follow the session's statements.
func (s *Session) Carry() *Carried {
	s.names.carried = &Carried{s: s, touched: map[string]struct{}{}, sizes: map[string]int{}, tooLarge: map[string]struct{}{}}
	return s.names.carried
}

// Pinned reports whether the session has something that outlasts its transaction, and that only this router can hold.
func (c *Carried) Pinned() bool {
	n := &c.s.names
	return len(c.tooLarge) > 0 || slices.ContainsFunc(n.cursors, func(p *portal) bool { return n.has(p) && p.cursor().Held() })
}

// Bound reports whether it has a portal that can still run.
func (c *Carried) Bound() bool {
	for _, p := range c.s.names.portals.all {
		if !p.finished {
			return true
		}
	}
	return false
}

// Keeps adds to a list the statements that have changed since the last call, as far as the client has been answered.
func (c *Carried) Keeps(keeps []protocol.Keep) []protocol.Keep {
	if len(c.touched) == 0 {
		return keeps
	}
	ahead := map[string]*statement{}
	for _, undo := range slices.Backward(c.s.undo[min(c.s.AnsweredChanges(), len(c.s.undo)):]) {
		if !undo.isPortal {
			ahead[undo.name] = undo.statement
		}
	}
	for name := range c.touched {
		st, unanswered := ahead[name]
		if !unanswered {
			st = c.s.names.statements.get(name)
			delete(c.touched, name)
		}
		keep := keepOf(name, st)
		if !c.account(name, len(keep.Value)) {
			keep.Value = nil
		}
		keeps = append(keeps, keep)
	}
	return keeps
}

// account reports whether the door has room for a statement's new size.
func (c *Carried) account(name string, size int) bool {
	c.bytes -= c.sizes[name]
	delete(c.sizes, name)
	delete(c.tooLarge, name)
	switch {
	case size == 0:
	case c.bytes+len(name)+size > maxKeptBytes:
		c.tooLarge[name] = struct{}{}
		return false
	default:
		c.sizes[name], c.bytes = len(name)+size, c.bytes+len(name)+size
	}
	return true
}

// KeepsIfCommitted adds them as they will be when the round has ended. It fails if the door may have no room.
func (c *Carried) KeepsIfCommitted(keeps []protocol.Keep) (_ []protocol.Keep, fit bool) {
	bytes := c.bytes
	for name := range c.touched {
		keep := keepOf(name, c.s.names.statements.get(name))
		keeps, bytes = append(keeps, keep), bytes+len(keep.Key)+len(keep.Value)
	}
	return keeps, bytes <= maxKeptBytes
}

// keepOf gives a statement's text and types, and then any description that the client may rely on.
func keepOf(name string, st *statement) protocol.Keep {
	keep := protocol.Keep{Key: append([]byte{resume.KeptStatement}, name...)}
	if st == nil {
		return keep
	}
	keep.Value = appendOIDs(append([]byte(st.sql), 0), st.types)
	if d := st.description; d != nil && st.fixed {
		keep.Value = append(appendOIDs(keep.Value, d.params), d.row...)
	}
	return keep
}

func appendOIDs(to []byte, oids []uint32) []byte {
	to = binary.BigEndian.AppendUint16(to, uint16(len(oids)))
	for _, oid := range oids {
		to = binary.BigEndian.AppendUint32(to, oid)
	}
	return to
}

// unplanned is the plan of a statement that has no scope yet, and so is planned before any use.
var unplanned = new(plan.Plan)

// Adopt takes one of those from another router. Its description serves only to be compared with the true one.
func (c *Carried) Adopt(name string, value []byte) error {
	s := c.s
	if s.setStatement(name, nil); len(value) == 0 {
		return nil
	}
	f := pgmsg.Fields{Rest: value}
	st := &statement{sql: string(f.Text()), types: f.OIDs(), plan: unplanned, fixed: name != ""}
	if len(f.Rest) > 0 {
		st.fixed, st.description = true, &description{params: f.OIDs()}
		st.description.row = slices.Clone(f.Bytes(max(len(f.Rest), pgmsg.HeaderBytes)))
	}
	if err := f.End(); err != nil {
		return err
	}
	return s.keepStatement(name, st)
}

// Known says that the door has all that have been adopted so far.
func (c *Carried) Known() { c.Keeps(nil) }

// Text is that of a prepared statement, with the types that its client has declared.
func (c *Carried) Text(name string) (sql string, types []uint32, exists bool) {
	if st := c.s.names.statements.get(name); st != nil {
		return st.sql, st.types, true
	}
	return "", nil, false
}
