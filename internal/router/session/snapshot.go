package session

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// takeSnapshot starts a query on several shards at its Bind, if other statements may
// come before its Execute. PostgreSQL's portal would not see what those change.
func (s *session) takeSnapshot(name string) error {
	p := s.names.portals[name]
	if p.deferred == nil || p.place.shards == nil || p.plan.Kind != plan.Query || p.plan.Tag != "SELECT" || p.plan.Writes || !s.othersMayPrecede(name) {
		return nil
	}
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	d := p.deferred
	if p.place.merged {
		return s.startMerge(name, d, p.place, true, func(*merging) error { return nil })
	}
	bind, err := s.bindStep(name, d.statement, &p.place, d.values)
	if err != nil {
		return err
	}
	return s.bindEverywhere(p, bind)
}

// othersMayPrecede looks ahead from a Bind to the Execute of its portal.
func (s *session) othersMayPrecede(portal string) bool {
	for _, c := range s.commands[s.at+1:] {
		switch c.kind {
		case msgDescribe:
		case msgExecute:
			return string((&fields{rest: c.body}).text()) != portal
		default:
			return c.kind != msgSync || s.tx.explicit
		}
	}
	return true
}
