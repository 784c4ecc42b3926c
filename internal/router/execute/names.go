package execute

import (
	"slices"
	"sync/atomic"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// The limits of one session.
const (
	maxStatements = 1 << 14
	maxPortals    = 1 << 12
	// maxNameBytes bounds the text and values that its statements and portals hold.
	maxNameBytes = 64 << 20
	// Beyond ownNameBytes each, a router's sessions share sharedNameBytes.
	ownNameBytes    = 64 << 10
	sharedNameBytes = 256 << 20
)

// namespace holds a session's prepared statements and portals. Cursors are portals too.
type namespace struct {
	statements table[*statement]
	portals    table[*portal]
	// cursors has every spooled one whose rows have not been freed.
	cursors []*portal
	bytes   int
	// shared counts what all sessions hold beyond ownNameBytes.
	shared *atomic.Int64
	// serial counts the portals ever made.
	serial uint64
	// carried is nil unless the session is behind a door.
	carried *Carried
}

// change holds what a name meant before a command that may be taken back.
type change struct {
	name      string
	isPortal  bool
	statement *statement
	portal    *portal
}

// sized is a statement or a portal, or nil.
type sized interface {
	comparable
	size() int
}

// replace gives a name a meaning, or none, and returns the one before.
func replace[T sized](n *namespace, names *table[T], name string, meaning T) (before T) {
	before = names.get(name)
	if _, isStatement := any(meaning).(*statement); isStatement && n.carried != nil && meaning != before {
		n.carried.touched[name] = struct{}{}
	}
	n.resize(n.bytes + weight(name, meaning) - weight(name, before))
	names.set(name, meaning)
	return before
}

func (n *namespace) resize(bytes int) {
	if change := max(bytes, ownNameBytes) - max(n.bytes, ownNameBytes); change != 0 {
		n.shared.Add(int64(change))
	}
	n.bytes = bytes
}

func weight[T sized](name string, meaning T) int {
	var none T
	if meaning == none {
		return 0
	}
	return len(name) + meaning.size()
}

func (s *preparer) setStatement(name string, st *statement) {
	s.record(change{name: name, statement: replace(&s.names, &s.names.statements, name, st)})
}

func (s *preparer) setPortal(name string, p *portal) {
	if p != nil {
		s.names.serial++
		p.serial = s.names.serial
	}
	if name == "" {
		s.Tx.NoteUnnamedPortal(p != nil && (p.onShard() || p.place.Shards != nil))
	}
	s.record(change{name: name, isPortal: true, portal: replace(&s.names, &s.names.portals, name, p)})
}

func (s *preparer) record(c change) {
	if s.Pipelining() {
		s.undo = append(s.undo, c)
	}
}

func (n *namespace) revert(changes []change) {
	for _, c := range slices.Backward(changes) {
		if c.isPortal {
			replace(n, &n.portals, c.name, c.portal)
		} else {
			replace(n, &n.statements, c.name, c.statement)
		}
	}
}

// dropPortals drops those that were made after the serial had a value.
func (n *namespace) dropPortals(serial uint64) {
	for name, p := range n.portals.all {
		if p.serial > serial {
			replace(n, &n.portals, name, nil)
		}
	}
}

// dropStatements drops the named ones.
func (n *namespace) dropStatements() {
	for name := range n.statements.all {
		if name != "" {
			replace(n, &n.statements, name, nil)
		}
	}
}

func (n *namespace) admitStatement(name string, bytes int) error {
	switch {
	case name == "":
	case n.statements.get(name) != nil:
		return pgmsg.NewError(pgmsg.CodeDuplicateStatement, "prepared statement %q already exists", name)
	case n.statements.count() >= maxStatements:
		return pgmsg.PastLimit("prepared statements in a session", maxStatements, "Close or DEALLOCATE some.")
	}
	return n.admit(bytes)
}

func errCursorExists(name string) error {
	return pgmsg.NewError(pgmsg.CodeDuplicatePortal, "cursor %q already exists", name)
}

func (n *namespace) admitPortal(name string, bytes int) error {
	switch {
	case name == "":
	case n.portals.get(name) != nil:
		return errCursorExists(name)
	case n.portals.count() >= maxPortals:
		return pgmsg.PastLimit("portals and cursors in a session", maxPortals, "Close some.")
	}
	return n.admit(bytes)
}

func (n *namespace) admit(bytes int) error {
	const hint = "Close or DEALLOCATE some."
	switch {
	case bytes == 0 || n.bytes+bytes <= ownNameBytes:
	case n.bytes+bytes > maxNameBytes:
		return pgmsg.PastLimit("bytes of prepared statements and portals in a session", maxNameBytes, hint)
	case n.shared.Load()+int64(bytes) > sharedNameBytes:
		return pgmsg.PastLimit("bytes of prepared statements and portals in a router", sharedNameBytes, hint)
	}
	return nil
}

func (n *namespace) statement(name []byte) (*statement, error) {
	switch st := n.statements.get(string(name)); {
	case st != nil:
		return st, nil
	case len(name) == 0:
		return nil, pgmsg.NewError(pgmsg.CodeNoStatement, "unnamed prepared statement does not exist")
	}
	return nil, pgmsg.NewError(pgmsg.CodeNoStatement, "prepared statement %q does not exist", name)
}

func (n *namespace) portal(name []byte) (*portal, error) {
	if p := n.portals.get(string(name)); p != nil {
		return p, nil
	}
	return nil, pgmsg.NewError(pgmsg.CodeNoPortal, "portal %q does not exist", name)
}

// portals is how a transaction reaches the session's.
type portals struct{ s *Session }

func (v portals) Serial() uint64          { return v.s.names.serial }
func (v portals) DropAfter(serial uint64) { v.s.names.dropPortals(serial) }
func (v portals) Changes() int            { return len(v.s.undo) }

func (v portals) Committing() {
	for _, p := range v.s.names.cursors {
		p.cursor().Committing(v.s.Env)
	}
}

func (v portals) Revert(keep int) {
	v.s.names.revert(v.s.undo[keep:])
	v.s.undo = slices.Delete(v.s.undo, keep, len(v.s.undo))
}

func (v portals) Ended(committed bool) {
	v.s.merged.Release()
	v.s.names.endPortals(committed)
}

func (v portals) Movable(next []wire.Step) bool {
	if v.s.merged.Pinned() {
		return false
	}
	for name, p := range v.s.names.portals.all {
		boundNext := slices.ContainsFunc(next, func(step wire.Step) bool { return step.Op == wire.Bind && step.Portal == name })
		if name != "" && !boundNext && p.onShard() {
			return false
		}
	}
	return true
}
