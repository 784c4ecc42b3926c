package session

import (
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

var changesRow = textColumns("position", "lines")

// executeChanges runs a portal of zoneproof.changes.
func (s *session) executeChanges(p *plan.Plan, d *deferred) error {
	params, err := s.readParams(d.statement, d.values)
	if err != nil {
		return err
	}
	return s.runChanges(p, nil, params)
}

// runChanges answers zoneproof.changes. The statement is nil unless it is a simple query's.
func (s *session) runChanges(p *plan.Plan, simple *plan.Statement, params plan.Params) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	shard, after, err := p.Stream(simple, params)
	if err != nil {
		return err
	}
	if err := s.mayConsume(); err != nil {
		return err
	}
	if s.feed == nil {
		s.feed = s.feeds.Open()
	}
	s.out.flushIfDue()
	lines, next, err := s.feed.Next(s.interrupt.ctx, shard, after)
	if err != nil {
		return err
	}
	if simple != nil {
		s.out.pass(changesRow)
	}
	if lines == nil {
		lines = []byte{} // not NULL
	}
	s.out.send(&pgproto3.DataRow{Values: [][]byte{append([]byte{}, next...), lines}})
	s.out.tag("SELECT 1")
	return nil
}

// mayConsume asks the current catalog, so that a revocation reaches open sessions.
func (s *session) mayConsume() error {
	if s.fleet.Catalog().Current(s.client.Role).Consumer {
		return nil
	}
	return &pgconn.PgError{
		Code:    "42501",
		Message: `permission denied: role "` + s.client.Role.Name + `" may not read the change stream`,
		Hint:    "As the database's owner, GRANT zoneproof_consumer to it.",
	}
}
