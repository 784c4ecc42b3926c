package txn

import (
	"context"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/prefetch"
	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/globalindex"
	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/token"
	"zoneproof/internal/router/txn/presence"
	"zoneproof/internal/topology"
)

// View is what a session knows of the cluster without a request.
type View interface {
	Topology() *topology.Topology
	Map() *owners.Map
	FoundingMap() *owners.Map
	MapSettled(m *owners.Map) bool
	Catalog() *catalog.Catalog
	LatestCatalog(ctx context.Context) *catalog.Catalog
	Shard(index int) fleet.Shard
}

// State is what one PostgreSQL backend would know of its client.
// Only this package writes it. Each exported field is a part that hides its own state.
type State struct {
	View      View
	role      catalog.Role
	Interrupt interrupter
	// Config has the settings.
	Config guc.Session
	token  token.Session
	Tx     transaction
	// ends counts the transactions that have ended.
	ends uint32
	// Lookups are those of the running statement.
	Lookups globalindex.Lookups
	// Locks are the session's advisory locks.
	Locks advisory.Locks
	// Channels are those that it listens to.
	Channels listen.Session
	// teller is nil until it has had several parts, or a long result.
	teller *presence.Teller
	// watched are the streams to which the last search for deadlocks may have given a name.
	watched []Stream

	activity *activity.Session
	line     presence.Line
	// told, if set, takes what the transaction's statements ask of the router.
	told func(notice string)

	// retriesWide says that its next REPEATABLE READ transaction is to be wide.
	retriesWide bool

	unheard unheard
	// carried is nil unless the session is behind a door.
	carried *Carried

	// Hot is the memory that nearly every command uses.
	Hot prefetch.List

	// work is nil while the session is idle, so that it stays small.
	*work
}

type work = Work

// NewState returns that of a client which has just logged in. Gone says whether it has hung up.
func NewState(ctx context.Context, view View, role catalog.Role, gone func() bool) *State {
	s := &State{View: view, role: role, Config: guc.Defaults()}
	s.Interrupt.start(ctx, gone)
	return s
}

// Work is the memory that a session needs only while it has commands to run.
type Work struct {
	Out pgmsg.Output
	// statement is the client's text that is running.
	statement string
	// command is the place of the running command among those that can run again for a stale catalog.
	command int
	// acted counts the first commands that can't, since the last of them has left a trace.
	acted int
	// outlasted counts those that no rollback lets run again either.
	outlasted int
	// confirmed says that a primary has agreed with the router's catalog since those commands arrived.
	confirmed bool
	Waiting   waiting
	crashes   crashes
	// stale is when those first met a stale catalog, and retries how often.
	stale    time.Time
	retries  int
	pipeline pipeline
	// earlier is the error of a pipeline that began before the running command.
	earlier error
	// preparing says that watchPrepares is under way.
	preparing bool
	peer      presence.Peer
}

// Use gives the session its Work, which keeps its buffers, and the client that it writes to.
func (s *State) Use(w *Work, client pgmsg.Peer) {
	s.work, w.peer = w, presence.Peer{Peer: client}
	w.ResetWait()
	w.Out = pgmsg.Output{Client: &w.peer, Buffer: w.Out.Buffer[:0]}
}

// Release lets go of its Work, which can then serve another.
func (s *State) Release() { s.peer, s.Out.Client, s.statement, s.work = presence.Peer{}, nil, "", nil }

// FirstCommand begins a round of commands.
func (w *Work) FirstCommand() { w.command, w.acted, w.outlasted, w.confirmed = 0, 0, 0, false }

// NextCommand goes on to the next.
func (w *Work) NextCommand() { w.command++ }

// ResumeAt chooses the one that NextCommand goes on to.
func (w *Work) ResumeAt(command int) { w.command = command - 1 }

// Act notes that the running command has left a trace.
func (w *Work) Act() { w.acted = w.command + 1 }

// Bytes is the size of its largest buffer.
func (w *Work) Bytes() int { return max(cap(w.Out.Buffer), cap(w.pipeline.local)) }

// Progressed says that the catalog at hand was good enough for a request.
func (w *Work) Progressed() { w.retries = 0 }

// ResetWait gives the next commands their own time to wait for a primary.
func (w *Work) ResetWait() { w.Waiting, w.crashes = waiting{}, nil }

// Output is where the client's answers go.
func (s *State) Output() *pgmsg.Output { return &s.Out }

// Identity is that of a [guc.Client].
func (s *State) Identity() (role string, version uint64, own bool) {
	return s.role.Name, s.Catalog().Version, s.Tx.ddl
}

// Enlist gives the session its row of pg_stat_activity and its connection.
func (s *State) Enlist(row *activity.Session, line presence.Line) { s.activity, s.line = row, line }

// OnTold has a function take what the transaction's statements ask of the router.
func (s *State) OnTold(take func(notice string)) { s.told = take }

// Ending reports whether the last error came from the commit itself.
func (s *State) Ending() bool { return s.Tx.ending }

// Activity is the session's row of pg_stat_activity, or nil.
func (s *State) Activity() *activity.Session { return s.activity }

// Line is nil for a session with no connection of its own.
func (s *State) Line() presence.Line { return s.line }

// Command is the place of the running command in its round.
func (w *Work) Command() int { return w.command }

// Acted counts the first commands that can't run again.
func (w *Work) Acted() int { return w.acted }
