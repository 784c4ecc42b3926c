package serve

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/twophase"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// preparedPatience is how long a router whose link is up has to finish a part that it doesn't speak for.
func (s *Server) preparedPatience() time.Duration {
	t, _ := s.config.Topology.Current()
	return time.Second + time.Duration(len(t.Shards))*10*time.Millisecond
}

// Disown makes an orphan of a part, whatever its router says of it from now on. It reports whether it was none.
func (s *Server) Disown(gid string) bool {
	defer s.kick()
	return s.prepared.Release(gid)
}

// suspend answers the call Suspend.
func (p *peer) suspend(call *wire.Suspend) wire.Answer {
	now, _ := p.server.config.Seat.Current()
	order := p.server.orders.Of(now.Primary)
	if order == nil {
		return wire.Answer{Unavailable: true}
	}
	return p.server.prepared.Suspend(p.conn, call, order)
}

// finisher decides and finishes prepared parts, and finds those that have lost their routers (rule 16).
type finisher struct {
	server       *Server
	orphanSearch twophase.Search
}

// findOrphans needs no gate: all that a router does with one passes it.
func (f *finisher) findOrphans(d *duty.Duty) error {
	f.server.prepared.Expire(f.server.preparedPatience())
	return f.orphanSearch.Run(d.Primary, &f.server.prepared, searched{f.server, d})
}

// searched is a duty as package twophase sees it.
type searched struct {
	server *Server
	duty   *duty.Duty
}

func (s searched) Order() (twophase.Order, error)  { return s.server.orderOf(s.duty) }
func (s searched) AnnounceOrphans(gids []string)   { s.server.setOrphans(gids) }
func (s searched) AnnounceLeftovers(gids []string) { s.server.setLeftovers(gids) }
func (s searched) SearchAgain()                    { s.server.kick() }

func (s searched) Ask(list func(context.Context, *pgconn.PgConn) ([]string, error)) ([]string, error) {
	return withOwn(s.server.own, s.duty, list)
}

func (f *finisher) decide(ctx context.Context, d *duty.Duty, decision wire.Decision) (answer wire.Answer, err error) {
	answer, err = withOwnFirst(f.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (wire.Answer, error) {
		commit, ended, err := schema.Decide(ctx, conn, decision)
		if commit {
			return wire.Answer{Fate: wire.Applied}, err
		}
		return wire.Answer{Fate: wire.NotApplied, Ended: ended}, err
	})
	if err == nil {
		answer.Durable, err = vet(ctx, d)
	}
	return answer, err
}

// finish also publishes the catalog version, which a finished DDL has raised.
func (f *finisher) finish(ctx context.Context, d *duty.Duty, decision wire.Decision) (wal.LSN, error) {
	order, err := f.server.orderOf(d)
	if err == nil {
		err = order.AwaitTurn(ctx, decision)
	}
	if err != nil || !decision.Commit && order.Places.WasRefused(decision.GID) {
		return 0, err
	}
	before := f.server.version.Load()
	version, err := withOwnFirst(f.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (version uint64, err error) {
		err = order.Finish(decision.GID, func(finished func()) (err error) {
			if err := schema.Finish(ctx, conn, decision); err != nil {
				return err
			}
			finished()
			whenDurable(d.Primary, func() { order.Durable(decision.GID) })
			version, err = f.server.catalogs.readLineage(ctx, conn, d)
			return err
		})
		return version, err
	})
	if err != nil {
		return 0, err
	}
	if !f.server.prepared.Release(decision.GID) {
		f.server.kick() // it may be listed as an orphan
	}
	durable, err := vet(ctx, d)
	if err == nil && version > before {
		f.server.learnVersion(version)
		f.server.judges.awaitJudge(d)
	}
	return durable, err
}

func (f *finisher) forget(ctx context.Context, d *duty.Duty, gid string) (wal.LSN, error) {
	_, err := withOwnFirst(f.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		return struct{}{}, schema.Forget(ctx, conn, gid)
	})
	if err != nil {
		return 0, err
	}
	return vet(ctx, d)
}
