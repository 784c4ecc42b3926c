package session

import (
	"strconv"

	"zoneproof/internal/wire"
)

// runNested runs a statement in the client's transaction as if the client had
// sent it, but gives its output to take, which may write to the client's. No
// batch may be pending.
func (s *session) runNested(st *statement, values []byte, take func(client *output, m message) error) error {
	s.out.flushIfDue()
	client := s.out
	var refused error
	s.out = output{client: client.client, divert: func(data []byte) bool {
		for m := range messages(data) {
			if kind := m.kind(); refused == nil && kind != msgBindComplete && kind != msgNoData {
				refused = take(&client, m)
			}
		}
		client.spill()
		return refused == nil && !client.broken
	}}
	err := s.runPortal("zoneproof "+strconv.FormatUint(s.names.serial, 10), st, values)
	if !isStale(err) {
		s.out.flush()
	}
	if s.out = client; refused != nil {
		return refused
	}
	return err
}

func (s *session) runPortal(name string, st *statement, values []byte) error {
	if err := s.bindStatement(name, st, values); err != nil {
		return err
	}
	p := s.names.portals[name]
	defer s.setPortal(name, nil)
	err := s.describePortal([]byte(name))
	if err == nil {
		err = s.executePortal([]byte(name), 0)
	}
	if earlier := s.flush(wire.Stay); earlier != nil {
		return earlier
	}
	if err != nil || s.lastStatement() {
		return err
	}
	return s.closeLater(p, wire.Step{Op: wire.ClosePortal, Portal: name, Flags: wire.NoSnapshot})
}
