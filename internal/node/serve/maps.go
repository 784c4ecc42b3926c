package serve

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/transfer"
	"zoneproof/internal/owners"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wire"
)

// mapKeeper reads the shard's map, and answers the calls about it (rules 29 and 35).
type mapKeeper struct{ server *Server }

func (m *mapKeeper) readHistory(d *duty.Duty, known *owners.History) (*owners.History, error) {
	return withOwn(m.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (*owners.History, error) {
		return schema.ReadHistory(ctx, conn, known)
	})
}

func (m *mapKeeper) pollTenure(d *duty.Duty) error {
	if endOf(d) == nil || !m.server.migration.migrated(d) {
		return nil
	}
	history, err := m.server.tenures.Current(d, &owners.Rows{})
	if err == nil && history.Waits { // which an operator may have ended
		_, err = m.server.tenures.Read(d)
	}
	return err
}

// announceMap tells every router, ahead of any reply that shows the map's steps (rule 32).
func (s *Server) announceMap(history *owners.History) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.announced = *history
	for p := range s.peers {
		if chans.Closed(p.ready) {
			p.sendMap(history.Map)
		}
	}
	s.publishLocked()
}

func (p *peer) sendMap(m *owners.Map) {
	if m != nil && m.Moved() {
		p.conn.Send(wire.KindMap, m.Holdings())
	}
}

func isMapCall(call *wire.Call) bool {
	return call.LearnMap != nil || call.ReadMap != nil || call.AdoptMap != nil || call.TrustMap != nil || call.ExpectSteps != nil
}

func (m *mapKeeper) answerMapCall(ctx context.Context, d *duty.Duty, call *wire.Call) (answer wire.Answer, err error) {
	switch {
	case call.AdoptMap != nil:
		if answer.Fate, err = m.adoptMap(d, call.AdoptMap); err != nil && call.AdoptMap.Lost != nil && transfer.Lasts(err) {
			return verdict(err), nil // which an operator may have to mend
		}
	case call.TrustMap != nil:
		err = m.trustMap(d, call.TrustMap)
	default:
		answer.OwnMap, err = withOwn(m.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (*wire.OwnMap, error) {
			switch {
			case call.LearnMap != nil:
				return nil, schema.LearnMap(ctx, conn, call.LearnMap.Holdings)
			case call.ExpectSteps != nil:
				return nil, schema.ExpectSteps(ctx, conn)
			}
			return schema.ReadOwnMap(ctx, conn, *call.ReadMap)
		})
	}
	if err == nil {
		answer.Durable, err = vet(ctx, d)
	}
	return answer, err
}

func (m *mapKeeper) trustMap(d *duty.Duty, call *wire.TrustMap) error {
	if call.Epoch != d.Status.Epoch || call.Vouch != d.Status.Vouch {
		return nil
	}
	_, err := withOwn(m.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (any, error) { return nil, schema.TrustMap(ctx, conn) })
	if err == nil {
		_, err = m.server.tenures.Read(d)
	}
	return err
}

func (m *mapKeeper) adoptMap(d *duty.Duty, call *wire.AdoptMap) (fate wire.Fate, err error) {
	connect := func(ctx context.Context, settings map[string]string) (*pgconn.PgConn, error) {
		return m.server.config.Postgres.Connect(ctx, postgres.Superuser, settings)
	}
	order, err := m.server.orderOf(d)
	if err != nil {
		return fate, err
	}
	commit := order.Unsettle(&footprint.Everything)
	err = m.server.tenures.Commit(d, "a vouch", owners.All, func() (err error) {
		fate, err = transfer.Adopt(d.Postgres, connect, call)
		return err
	})
	if err == nil { // or it may yet commit, and this epoch's reads all wait for rounds
		settle(d.Primary, commit)
	}
	return fate, err
}

func (m *mapKeeper) listGiven(call *wire.ListGiven) wire.Answer {
	now, _ := m.server.config.Seat.Current()
	given, err := withOwn(m.server.own, now, func(ctx context.Context, conn *pgconn.PgConn) (*wire.Given, error) {
		return schema.ListGiven(ctx, conn, call)
	})
	return wire.Answer{Given: given, Unavailable: err != nil}
}

func (m moving) AwaitAllSeats(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 5*time.Second, errNotWhole)
	defer cancel()
	written, err := vet(ctx, m.duty)
	for err == nil && m.duty.Primary.Everywhere() < written {
		chans.Sleep(ctx, time.Millisecond)
		err = context.Cause(ctx)
	}
	return err
}
