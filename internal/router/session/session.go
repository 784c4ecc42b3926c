// Package session runs a client's session once it has logged in. It gives the
// client the behaviour of one PostgreSQL backend, out of transactions that
// borrow backends on any of the shards.
//
// One goroutine does all of a session's work, in rounds. A round is what the
// client sends before it may expect an answer. Its statements for one shard
// gather in a [batch], and travel as one request. A statement for several
// shards is a [spread]. Either reaches a node through an [exchange], which is
// where a request is sent again, or given up, after a failover.
package session

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/feed"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/share"
	"zoneproof/internal/router/token"
)

const planCacheBytes = 64 << 20

// Server holds what the sessions of one router share.
type Server struct {
	fleet        *fleet.Fleet
	feeds        *feed.Server
	planner      *plan.Planner
	tokens       *token.Codec
	descriptions *descriptionCache
	askers       askers
	referee      *share.Referee
	spellings    *spellingCache
	merges       *mergeCache
	fills        *fillCache
	facts        *factCache
	types        typeMap
	nameBytes    atomic.Int64
	defaults     atomic.Pointer[parameters]

	spooledExtents atomic.Int64
	mergeBytes     atomic.Int64
	commits        commitCounts
}

// NewServer returns a Server whose sessions use the fleet.
func NewServer(f *fleet.Fleet) *Server {
	return &Server{
		fleet:        f,
		referee:      share.New(len(f.Topology().Shards)),
		feeds:        feed.NewServer(f),
		planner:      plan.New(planCacheBytes),
		tokens:       token.NewCodec(f.Topology(), f.Settled),
		descriptions: newCache[descriptionKey, *description](maxDescriptions),
		merges:       newCache[descriptionKey, *merge.Query](maxMergedQueries),
		fills:        newCache[descriptionKey, *merge.Filled](maxMergedQueries),
		facts:        newCache[descriptionKey, string](maxMergedQueries),
		spellings:    newCache[spellingKey, string](maxSpellings),
	}
}

type session struct {
	*Server
	client    *frontend.Client
	interrupt interrupter
	origin
	timeouts timeouts

	settings settingState
	token    tokenState
	reported reportState
	tx       transaction
	names    namespace
	kept     *keptState
	// merged are the merges that have rows left.
	merged []*merging
	// feed is nil until the session asks for changes.
	feed *feed.Feed
	// skipping is set from an error until the next Sync.
	skipping bool

	// The round is nil while the session is idle, so that it stays small.
	*round
}

// Serve runs a session until the client leaves or ctx ends.
func (srv *Server) Serve(ctx context.Context, client *frontend.Client) {
	s := &session{Server: srv, client: client, origin: originOf(client), names: namespace{shared: &srv.nameBytes}}
	defer s.names.resize(0)
	defer srv.referee.Close(&s.pooled)
	s.interrupt.start(ctx, client)
	defer s.interrupt.stop()
	defer s.disarm()
	defer s.abandonKept()
	defer s.releaseMerges()
	defer s.tx.abandon()
	defer func() { s.feed.Close() }()

	if !s.greet() {
		return
	}
	for s.serveRounds() {
	}
}

// greet applies the client's startup settings, and ends the start of the connection.
func (s *session) greet() bool {
	s.takeRound()
	defer s.dropRound()
	if err := s.startSettings(); err != nil {
		fatal := *asPgError(err)
		fatal.Severity = "FATAL"
		if fatal.Code == codeRetry {
			fatal.Code = codeCannotConnect
		}
		s.out.report(&fatal)
		s.out.flush()
		return false
	}
	s.ready()
	return s.out.flush()
}

// serveRounds waits for the client, and serves it until it has nothing more to
// say. It reports whether the connection is still open.
func (s *session) serveRounds() bool {
	kind, body, err := s.readIdle()
	s.takeRound()
	defer s.dropRound()
	if timeout := s.timeouts.struck; timeout != nil {
		s.terminate(timeout)
		return false
	}
	s.interrupt.forgetCancel()
	for {
		if !s.accept(kind, body, err) {
			s.out.flush()
			return false
		}
		if !s.client.Buffered() {
			s.out.flushIfDue()
			if len(s.commands) == 0 && !s.batch.pending() {
				return s.out.flush()
			}
		}
		kind, body, err = s.client.Read()
	}
}

// accept takes the result of one Read, and runs the round if it is complete.
func (s *session) accept(kind byte, body []byte, err error) bool {
	var skipped *pgconn.PgError
	if err != nil && !errors.As(err, &skipped) {
		return false
	}
	switch kind {
	case msgTerminate:
		s.run()
		return false
	case msgQuery:
		s.run()
		if !s.skipping {
			s.addQuery(body, err)
			s.run()
		}
	case msgSync, msgFlush:
		s.add(command{kind: kind})
		s.run()
	case msgParse, msgBind, msgDescribe, msgExecute, msgClose:
		if s.add(command{kind: kind, body: s.keep(body), err: err}); s.full() {
			s.run()
		}
	case msgFunctionCall:
		s.run()
		s.add(command{kind: kind, err: unsupported("the fast-path function call is not supported", "Call the function with SELECT.")})
		s.add(command{kind: endOfQuery})
		s.run()
	case msgCopyData, msgCopyDone, msgCopyFail:
		// They may follow an Execute that has yet to run. After a COPY has failed, they are ignored.
		if len(s.commands) > 0 {
			s.add(command{kind: kind, body: s.keep(body), err: err})
			s.run()
		}
	default:
		violation := newError(codeProtocol, "invalid frontend message type %d", kind)
		violation.Severity = "FATAL"
		s.out.report(violation)
		return false
	}
	return !s.out.broken
}
