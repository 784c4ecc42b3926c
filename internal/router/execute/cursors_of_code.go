package execute

import (
	"slices"

	"zoneproof/internal/router/execute/cursor"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// Code opens and closes cursors by names that no router sees, and its shard knows none of the session's other portals.

// followCursors follows a statement on one shard. It forgets the declared cursors that its code has
// closed, and fails if that has given a new one a name that is in use elsewhere.
func (s *Session) followCursors(p *portal) error {
	if !p.plan.Foresight().OpensCursor && !p.plan.HasAny(effect.Fetches, effect.Dynamic) || p.plan.Kind == plan.Declare {
		return nil
	}
	var named []*portal
	for name, other := range s.names.portals.all {
		if name != "" && other != p {
			named = append(named, other)
		}
	}
	if named == nil {
		return nil
	}
	open, err := cursor.NamesOn(s.Env, p.place.Shard)
	if err != nil {
		return err
	}
	for _, other := range named {
		switch belongs, found := other.onShard() && other.place.Shard == p.place.Shard, slices.Contains(open, other.name); {
		case belongs && !found && other.plan == executor.CursorPlan:
			s.setPortal(other.name, nil)
		case found && (other.onShard() && !belongs || other.cursor() != nil):
			s.Out.RetractTag()
			return errCursorExists(other.name)
		}
	}
	return nil
}

// admitCursor comes before a DECLARE.
func (s *Session) admitCursor(name string, bytes int) error {
	if err := s.names.admitPortal(name, bytes); err != nil || !s.Tx.CodeMayHaveCursors() {
		return err
	}
	taken, err := cursor.IsOpen(s.Env, name)
	if taken {
		return errCursorExists(name)
	}
	return err
}
