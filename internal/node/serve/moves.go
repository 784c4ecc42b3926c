package serve

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wire"
)

var errNotWhole = errors.New("a replica is down or behind")

// answerMove answers the call Move.
func (p *peer) answerMove(link context.Context, call *wire.MoveCall) wire.Answer {
	return p.answerMoving(link, call.Op < wire.BeginPart || call.Op == wire.PreparePart, func(node moving) *wire.Moved { return p.server.moves.Answer(node, p, call) })
}

// answerJoin answers the call Join.
func (p *peer) answerJoin(link context.Context, call *wire.JoinCall) wire.Answer {
	onlyChecks := call.Op == wire.BeginJoin || call.Op == wire.AbandonJoin
	if t, _ := p.server.config.Topology.Current(); call.Shard >= len(t.Shards) && !onlyChecks { // its backups must name the shard first
		return wire.Answer{Unavailable: true}
	}
	if d, _ := p.server.config.Seat.Current(); call.Op == wire.BeginJoin && !call.Again {
		if retired, err := (stored{p.server, d}).asksForSkip(p.server.version.Load()); retired || err != nil {
			return wire.Answer{Unavailable: true}
		}
	}
	desk := &p.server.moves
	return p.answerMoving(link, call.Op == wire.PrepareJoin, func(node moving) *wire.Moved { return desk.Joins.Answer(node, &desk.Rows, call) })
}

func (p *peer) answerMoving(link context.Context, passesGate bool, ask func(moving) *wire.Moved) wire.Answer {
	s := p.server
	d, _ := s.config.Seat.Current()
	if d.Primary == nil || !s.migration.migrated(d) || s.door.Held() {
		return wire.Answer{Unavailable: true}
	}
	order, err := s.orderOf(d)
	if err != nil {
		return wire.Answer{Unavailable: true}
	}
	answer := wire.Answer{Moved: ask(moving{stored{s, d}, p, link, order})}
	if passesGate {
		answer.Durable, err = vet(link, d)
	}
	if err != nil {
		return wire.Answer{Unavailable: true}
	}
	return answer
}

// findMove has a new primary tell routers of a move that is under way.
func (m *mapKeeper) findMove(d *duty.Duty) error {
	if d.Primary == nil || !m.server.migration.migrated(d) {
		return nil
	}
	return m.server.moves.Inherit(stored{m.server, d}, d.Primary.Epoch())
}

// stored is a primary as a transfer.Store.
type stored struct {
	server *Server
	duty   *duty.Duty
}

func (s stored) Announce() { s.server.publish() }

func (s stored) Own(work func(context.Context, *pgconn.PgConn) ([]string, error)) ([]string, error) {
	return withOwn(s.server.own, s.duty, work)
}

// moving is a primary and a link as a transfer.Node.
type moving struct {
	stored
	peer  *peer
	link  context.Context
	order *commits.Order
}

func (m moving) Shard() int { return m.server.config.Shard }

func (m moving) Unfit() error {
	switch config := &m.server.config; {
	case !config.Seat.Report().Whole:
		return errNotWhole
	case config.whyFull() != "":
		return errors.New(config.whyFull())
	case config.RoomForStep != nil:
		return config.RoomForStep()
	}
	return nil
}

func (m moving) Tie() (context.Context, context.CancelCauseFunc) {
	ctx, end := context.WithCancelCause(m.link)
	m.peer.conn.Watch()
	go func() {
		defer m.peer.conn.Unwatch()
		chans.Await(ctx, m.duty.Primary.Done())
		end(duty.ErrEnded)
	}()
	return ctx, end
}

func (m moving) Connect(ctx context.Context, settings map[string]string) (*pgconn.PgConn, error) {
	return m.server.config.Postgres.Connect(ctx, postgres.Superuser, settings)
}

func (m moving) DumpSchema(ctx context.Context, plan postgres.DumpPlan) (postgres.SchemaDump, error) {
	return m.server.config.Postgres.DumpSchema(ctx, plan)
}

func (m moving) BeginDDL() (end func()) {
	m.server.steady.beginDDL()
	return m.server.steady.endDDL
}

func (m moving) Prepare(gid string, prepare func()) wire.Stamp {
	m.server.prepared.Hold(gid, m.peer.conn, noStream)
	prepare()
	return m.order.Prepared(gid)
}

// noStream has prepared a step's part, so no call can suspend that.
const noStream = ^wire.StreamID(0)
