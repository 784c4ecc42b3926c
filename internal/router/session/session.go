// Package session speaks PostgreSQL's protocol to a client that has logged in.
//
// One goroutine does all of a session's work, in rounds. A round is what the
// client sends before it may expect an answer. This package reads it, keeps the
// session's timeouts, and decides what is skipped or run again after an error.
// Package execute runs each command, and package txn the transaction around it.
package session

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/execute"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/feed"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

const planCacheBytes = 64 << 20

// Server holds what the sessions of one router share.
type Server struct {
	fleet        *fleet.Fleet
	sessions     *activity.Registry
	planner      *plan.Planner
	transactions *txn.Shared
	executions   *execute.Server
	listeners    *listen.Hub
}

// NewServer returns a Server whose sessions use the fleet.
func NewServer(f *fleet.Fleet, sessions *activity.Registry) *Server {
	planner := plan.New(planCacheBytes)
	return &Server{
		fleet: f, sessions: sessions, planner: planner, transactions: txn.NewShared(txn.OnFleet(f)), executions: execute.NewServer(f, planner),
		listeners: listen.NewHub(feed.NewServer(f), f),
	}
}

// KeepSequencesLevel has the shards catch up with what the sessions draw, until ctx ends.
func (srv *Server) KeepSequencesLevel(ctx context.Context) {
	go srv.transactions.Levels().Heed(ctx, srv.fleet.Reminders(), srv.fleet.AskPrimary)
	srv.transactions.Levels().Spread(ctx, func() int { return srv.fleet.Map().Shards() }, srv.fleet.AskPrimary)
}

// connection is a [frontend.Client].
type connection interface {
	pgmsg.Peer
	Read() (kind byte, body []byte, err error)
	Buffered() bool
	StopReading()
	AwaitInput() (nudged bool)
}

type countedClient struct{ *frontend.Client }

func (c countedClient) CountError(code string) { c.Counts.CountError(code) }

// execution is an [execute.Session].
type execution interface {
	Use(*execute.Scratch)
	ForgetUnnamed()
	LookAhead(rest []plan.Statement) error
	Query(q *plan.Statement) error
	Parse(name, sql string, types []uint32, bindsNext bool) error
	Bind(name string, prepared, values []byte) error
	Describe(isPortal bool, name []byte) error
	Execute(name []byte, maxRows uint32) error
	Close(isPortal bool, name string) error
	RepeatDDL() error
}

// transactions is a [txn.Coordinator].
type transactions interface {
	Start(txn.Login) error
	Flush() error
	Commit() error
	Ending() bool
	Fail(e *pgconn.PgError) *pgconn.PgError
	AwaitCatalog(stale *txn.StaleCatalog) error
	CheckDynamic() (ranDDL bool, _ error)
	NextInQuery(several bool) error
	HoldsStart() bool
	NextBind() error
	StartEnds() bool
	EndMessage()
}

type session struct {
	*txn.State
	client   connection
	planner  *plan.Planner
	exec     execution
	overlaps overlapFinder
	co       transactions
	// settings are a [guc.Session].
	settings interface{ Report() }

	// carried is nil unless the client is behind a door.
	carried *carried

	timeouts   timeouts
	terminated atomic.Pointer[pgconn.PgError]
	// skipping is set from an error until the next Sync.
	skipping bool

	// The round is nil while the session is idle, so that it stays small.
	*round
}

// Serve runs a session until the client leaves or ctx ends.
func (srv *Server) Serve(ctx context.Context, client *frontend.Client) {
	s := &session{State: txn.NewState(ctx, srv.fleet, client.Role, client.Gone), client: countedClient{client}, planner: srv.planner}
	defer s.Interrupt.Stop()
	defer s.enlist(srv.sessions, client)()
	s.Channels = srv.listeners.NewSession(client.Nudge)
	defer s.Channels.Close()
	var co *txn.Coordinator
	exec := srv.executions.NewSession(s.State, s, client.AdminOnly, func(portals txn.Portals) executor.Tx {
		co = srv.transactions.NewCoordinator(s.State, portals, client.Host())
		return co
	})
	defer exec.Release()
	defer co.Close()
	s.exec, s.overlaps, s.co, s.settings = exec, execute.Overlaps(exec), co, &s.Config
	s.carry(client, co, exec)
	s.listHot(client, co, exec)
	login := txn.Login{Settings: client.Settings, AdminOnly: client.AdminOnly, TakenOver: client.TakenOver(), Unconfirmed: client.Unconfirmed}
	leave, refusal := srv.count(ctx, s.Activity(), login)
	defer leave()
	s.serve(login, refusal)
}

// count holds a session to its role's limit.
func (srv *Server) count(ctx context.Context, s *activity.Session, login txn.Login) (leave func(), refusal error) {
	limit := s.Login.Connections
	if login.AdminOnly {
		limit = nil
	}
	var within bool
	if login.TakenOver {
		leave, within = srv.sessions.CountMoved(srv.fleet.Catalog(), s, limit)
	} else {
		leave, within = srv.sessions.Count(ctx, srv.fleet, s, limit)
	}
	switch {
	case within:
	case ctx.Err() != nil:
		refusal = pgmsg.NewError(pgmsg.CodeCannotConnect, "%v", context.Cause(ctx))
	default:
		refusal = pgmsg.NewError("53300", "too many connections for role %q", s.Login.Name)
	}
	return leave, refusal
}

func (s *session) serve(login txn.Login, refusal error) {
	defer s.disarm()
	if !s.greet(login, refusal) {
		return
	}
	for s.serveRounds() {
	}
	s.sayIfTerminated()
}

// greet applies the client's startup settings, and ends the start of the connection.
func (s *session) greet(login txn.Login, refusal error) bool {
	s.takeRound()
	defer s.dropRound()
	taken, err := false, refusal
	if err == nil {
		err = s.co.Start(login)
	}
	if err == nil {
		taken, err = s.carried.greet()
	}
	if err != nil {
		fatal := *pgmsg.AsPgError(err)
		fatal.Severity = "FATAL"
		if fatal.Code == pgmsg.CodeRetry {
			fatal.Code = pgmsg.CodeCannotConnect
		}
		s.carried.refuse(&fatal)
		s.Out.Report(&fatal)
		s.Out.Flush()
		return false
	}
	if !taken {
		s.ready()
	}
	return s.Out.Flush()
}

// serveRounds waits for the client, and serves it until it has nothing more to
// say. It reports whether the connection is still open.
func (s *session) serveRounds() bool {
	kind, body, err := s.readIdle()
	s.takeRound()
	defer s.dropRound()
	if timeout := s.timeouts.struck; timeout != nil {
		s.Out.Terminate(timeout)
		return false
	}
	s.Interrupt.ForgetCancel()
	for {
		if !s.accept(kind, body, err) {
			s.Out.Flush()
			return false
		}
		if !s.client.Buffered() {
			s.runIdleCloses()
			s.Out.FlushIfDue()
			if len(s.commands) == 0 && !s.Pipelining() {
				return s.Out.Flush()
			}
		}
		kind, body, err = s.client.Read()
	}
}

// accept takes the result of one Read, and runs the round if it is complete.
func (s *session) accept(kind byte, body []byte, err error) bool {
	if _, skipped := errors.AsType[*pgconn.PgError](err); err != nil && !skipped {
		return false
	}
	switch kind {
	case pgmsg.Terminate:
		s.run()
		return false
	case pgmsg.Query:
		s.run()
		if !s.skipping {
			s.addQuery(body, err)
			s.run()
		}
	case pgmsg.Sync, pgmsg.Flush:
		s.add(command{kind: kind})
		s.run()
	case pgmsg.Parse, pgmsg.Bind, pgmsg.Describe, pgmsg.Execute, pgmsg.Close:
		if s.add(command{kind: kind, body: s.keep(body), err: err}); s.full() {
			s.run()
		}
	case pgmsg.FunctionCall:
		s.run()
		s.add(command{kind: kind, err: pgmsg.Unsupported("the fast-path function call is not supported", "Call the function with SELECT.")})
		s.add(command{kind: endOfQuery})
		s.run()
	case pgmsg.CopyData, pgmsg.CopyDone, pgmsg.CopyFail:
		// They may follow an Execute that has yet to run. After a COPY has failed, they are ignored.
		if len(s.commands) > 0 {
			s.add(command{kind: kind, body: s.keep(body), err: err})
			s.run()
		} else if kind != pgmsg.CopyData {
			s.carried.ignore()
		}
	default:
		violation := pgmsg.NewError(pgmsg.CodeProtocol, "invalid frontend message type %d", kind)
		violation.Severity = "FATAL"
		s.Out.Report(violation)
		return false
	}
	return !s.Out.Broken
}
