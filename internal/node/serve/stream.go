package serve

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/admission"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/node/serve/holds"
	"zoneproof/internal/node/serve/levels"
	"zoneproof/internal/owners"
	"zoneproof/internal/waits"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// PostgreSQL drops a cancel that comes between two messages of a pipeline.
	cancelInterval = 20 * time.Millisecond

	reasonDeposed = "the shard's primary has changed"
	reasonStale   = "the replica is no longer current"
)

// stream is one transaction. Its goroutine owns all that is above mu.
type stream struct {
	peer   *peer // nil for a group
	server *Server
	id     wire.StreamID
	open   *wire.Open
	// began is set while a request runs that began on a replica.
	began freshness
	// locks says that it holds a session's advisory locks.
	locks bool
	// came is when its Waited and Patience were true.
	came time.Time
	// wake says that something below mu has changed.
	wake chan struct{}

	duty  *duty.Duty
	key   *schema.Key
	place *admission.Place
	// supply has the backend that came with the place, until the session starts.
	supply *supply
	turn   uint64 // the last that it took
	// cameAsRead says that no pause between writes applied to it.
	cameAsRead bool
	draws      draws
	resetter   levels.Resetter
	// tenureAtStart is no later than that of its first snapshot.
	tenureAtStart owners.Tenure
	// walAtStart is a position before all that it writes.
	walAtStart wal.LSN
	// trustsIndexes says that it may yet write on the belief that no unknown index runs code. Any goroutine may read it.
	trustsIndexes atomic.Bool
	session
	commits  commits.Stream
	claim    *commits.Claim // for a place to be prepared in
	settling settling
	writer   holds.Writer

	mu       sync.Mutex
	next     *wire.Request
	ends     <-chan struct{} // the end of the right under which it runs
	aborted  string          // why, if it was
	canceled bool
	shielded bool          // from cancels, for now
	running  *backend.Conn // set while a signal would interrupt the client's work
	unacked  int           // bytes of this request for which no credit has come
	idle     idleness
	uploads  chan *wire.Upload // set while a COPY takes them
	waiter   wire.Waiter       // its transaction, when that last waited
	resume   *wire.Resume
	lastTag  wire.Tag // its latest request's
	// idleLimit is set once the client has changed the one in open.
	idleLimit *time.Duration
	outbox
	timing
}

func newStream(s *Server, p *peer, first *wire.Request) *stream {
	return &stream{
		peer: p, server: s, id: first.Stream, open: first.Open, came: time.Now(), wake: make(chan struct{}, 1),
		locks: first.Footprint == footprint.SessionLocks,
	}
}

func (st *stream) run(request *wire.Request) {
	defer st.peer.forget(st)
	<-st.peer.ready
	st.writer.Transaction = st
	j := &job{stream: st, Request: request, first: true}
	st.admit(j)
	if st.place != nil {
		defer st.leave()
	}
	for {
		j.arrival().refuseRetired()
		j.arrival().refuseFenced()
		if !j.asksOnlyPosition() {
			st.settling.beforeRun(j)
			st.runInTurn(j)
		}
		j.followResets()
		j.noteSnapshot()
		if j.End != wire.Stay && !j.misrouted || j.refusal != nil {
			break
		}
		st.release(j.reply())
		st.rest()
		if request = st.await(); request == nil {
			j = &job{stream: st, Request: &wire.Request{}}
			j.refuse(wire.Aborted, st.abortReason())
			break
		}
		j = &job{stream: st, Request: request}
		j.arrival().awaitPlace()
		j.arrival().awaitCatalog()
		j.arrival().passHold()
		j.arrival().awaitCommits()
	}
	st.server.resets.End(&st.resetter)
	st.commits.End()
	st.outlastCommits()
	st.returnBackend()
	j.noteEnd()
	j.dropClaim()
	st.server.moves.Rows.Leave(&st.writer)
	last := j.reply()
	last.commit = st.settling.commit
	st.release(last)
}

// admit finds the right under which the stream runs and a place for it, or ends the job.
func (st *stream) admit(j *job) {
	j.arrival().awaitCatalog()
	if !st.qualify(j) || !j.arrival().awaitClock() {
		return
	}
	if st.open.Epoch == 0 && st.open.After != 0 && !st.awaitReplay() {
		j.refuse(wire.NeedsPrimary, "the replica is behind the session's token")
		return
	}
	if st.onReplica() && !st.joinsBlock() && len(j.Steps) > 0 && j.Catalog > st.server.version.Load() {
		j.refuse(wire.NeedsPrimary, "the replica is behind the router's catalog")
		return
	}
	j.arrival().awaitHold()
	if j.arrival().awaitCommits() && !j.asksOnlyPosition() {
		j.arrival().enter()
		j.arrival().passHold()
	}
	// A commit that was prepared during that wait may have led to others, under another of the request's keys.
	if j.ok() && j.commits.ArrivesTwice(j.Request) {
		j.arrival().awaitCommits()
	}
}

// qualify checks that this node may start the stream now.
func (st *stream) qualify(j *job) bool {
	now, _ := st.server.config.Seat.Current()
	open := st.open
	serves := now.Replica != nil && open.Epoch == 0 && now.Replica.Readable()
	leads := now.Primary != nil && open.Epoch == now.Primary.Epoch() && now.Status.Admitting
	st.duty = now
	st.mu.Lock()
	st.ends = endOf(now)
	if serves && st.spansFailovers() && now.Postgres != nil {
		st.ends = now.Postgres.Done()
	}
	st.mu.Unlock()
	switch {
	case now.Postgres == nil || (!serves && !leads) || chans.Closed(endOf(now)) || !st.server.migration.migrated(now):
		j.refuseUnserved()
	case len(j.Steps) > 0 && j.Catalog < st.server.version.Load() && !st.joinsBlock():
		j.refuse(wire.WrongCatalog, reasonCatalog)
	}
	return j.refusal == nil
}

// flagsOf leaves out the steps that start no statement and run none.
func flagsOf(steps []wire.Step) (flags wire.StepFlags) {
	for i := range steps {
		if op := steps[i].Op; op != wire.DescribePortal && op != wire.ClosePortal {
			flags |= steps[i].Flags
		}
	}
	return flags
}

func sizeOf(steps []wire.Step) (bytes int) {
	const stepBytes = 128
	for i := range steps {
		bytes += stepBytes + len(steps[i].SQL) + len(steps[i].Values)
	}
	return bytes
}

// await returns the next request, or nil once the stream is aborted.
func (st *stream) await() *wire.Request {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.waitForClient(false, func() bool { return st.next != nil })
	if st.aborted != "" {
		return nil
	}
	request := st.next
	st.next = nil
	return request
}

// waitForClient gives up mu until ready holds or the stream is aborted.
func (st *stream) waitForClient(reading bool, ready func() bool) {
	for st.aborted == "" && !ready() {
		if st.backend != nil {
			st.idle = idleness{since: time.Now(), pid: st.backend.PID(), reading: reading}
		}
		st.mu.Unlock()
		<-st.wake
		st.mu.Lock()
		st.idle = idleness{}
	}
}

func (st *stream) enqueue(request *wire.Request) error {
	st.mu.Lock()
	defer st.mu.Unlock()
	if request.Open != nil || st.next != nil {
		return fmt.Errorf("stream %d is in use", st.id)
	}
	st.next, st.canceled, st.unacked = request, false, 0
	st.beginRequest(request)
	chans.Signal(st.wake)
	return nil
}

func (st *stream) credit(bytes int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.unacked > 0 {
		st.unacked = max(st.unacked-bytes, 0)
		chans.Signal(st.wake)
	}
}

// startRunning exposes the backend to signals, unless the stream is aborted.
func (st *stream) startRunning() bool {
	readable := !st.onReplica() || st.mayRead()
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.abortIfDeposedLocked(); !readable {
		st.abortLocked(reasonStale)
	}
	if st.aborted != "" {
		return false
	}
	st.running, st.sent = st.backend, waits.Now()
	st.keepCanceling()
	return true
}

func (st *stream) stopRunning() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.running, st.shielded = nil, false
	st.countLock()
}
