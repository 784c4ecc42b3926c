package execute

import (
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/memo"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/fill"
	"zoneproof/internal/router/execute/limited"
	"zoneproof/internal/router/execute/merged"
	"zoneproof/internal/router/execute/own"
	"zoneproof/internal/router/execute/spanning"
	"zoneproof/internal/router/feed"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

// Server holds what the statements of one router share.
type Server struct {
	shared       *executor.Shared
	feeds        *feed.Server
	descriptions *lru.Cache[executor.Key, *description]
	describing   singleFlight
	merges       *merged.Cache
	fills        fill.Forms
	timeWords    memo.Table[bool]
	nameBytes    atomic.Int64
}

// NewServer returns one that needs the fleet only for admin functions and the change stream.
func NewServer(f *fleet.Fleet, planner *plan.Planner) *Server {
	return &Server{
		shared: executor.NewShared(f, planner), feeds: feed.NewServer(f), merges: merged.NewCache(),
		descriptions: executor.NewCache[*description](maxDescriptions), fills: fill.NewForms(),
	}
}

// Session holds one client's statements and portals, and runs them. It is the top of three layers, none of which can reach one above it.
type Session struct {
	placer

	// merged has the merges that have rows left.
	merged      merged.Session
	consumer    own.Consumer
	runs        limited.Runs
	constraints spanning.Keeper
}

// placer finds a portal's shards, checks its values against those, and writes its steps. It runs no statement of the client's.
type placer struct{ preparer }

// preparer keeps the client's names, plans and describes statements, and reads their parameters.
type preparer struct {
	*Server
	*executor.Env
	names namespace
	// Scratch is nil while the session is idle, so that it stays small.
	*Scratch
}

// NewSession returns one for a client. Its Tx needs the session's portals, so a function makes it.
func (srv *Server) NewSession(of *txn.State, client executor.Client, adminOnly bool, tx func(txn.Portals) executor.Tx) *Session {
	s := new(Session)
	s.Server, s.names.shared = srv, &srv.nameBytes
	s.Env = &executor.Env{Shared: srv.shared, State: of, Co: tx(portals{s}), Client: client, Nested: s, AdminOnly: adminOnly, Since: time.Now()}
	s.merged = merged.NewSession(s.Env, srv.merges, s.names.mergedQuery)
	return s
}

// Release frees what a session that is over holds in the router.
func (s *Session) Release() {
	s.consumer.Close()
	s.merged.Release()
	s.names.closeCursors()
	s.names.resize(0)
}

// Scratch is the memory that a session needs only while it has commands to run.
type Scratch struct {
	// params and resultFormats are those of the Bind that was read last.
	params        plan.Params
	resultFormats []int16
	// undo has the changes of names that were made behind a batch.
	undo []change
	// gathered is for the statistics that have been written into texts.
	gathered executor.Holding
	// A simple query's statement and portal are kept here to spare allocations.
	queryStatement statement
	queryPortal    portal
}

// Clear lets go of all that it refers to. No batch may be pending.
func (w *Scratch) Clear() {
	clear(w.params.Values)
	clear(w.undo)
	w.gathered.Free()
	if w.undo = w.undo[:0]; w.queryStatement.simple != nil {
		w.queryStatement, w.queryPortal = statement{}, portal{}
	}
}

// Use gives the session its Scratch, or nil.
func (s *Session) Use(w *Scratch) { s.Scratch = w }
