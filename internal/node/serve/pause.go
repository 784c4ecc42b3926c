package serve

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// A statement that writes takes its snapshot only as it runs. On several shards, all
// must take theirs together (rule 20), but lock their rows in the order of the shards.
// So each calls zoneproof.pause first, which waits for a lock that the node holds.
// It may wait in the same way before its AFTER triggers, until all shards have changed their rows, and so between its cascades.

const reasonUnpaused = "the statement lost its turn on a shard"

// pausesAgain marks the statements that may pause more than once among their triggers.
const pausesAgain = wire.PausesCascades | wire.PausesTurns

// pauseLocks holds the locks of all paused statements, on one of the node's own connections.
type pauseLocks struct {
	mu sync.Mutex
	// users counts those statements. The connection is kept only while there are any.
	users int
	conn  ownConn
}

// set runs one step of a statement's pause, and changes the count of users.
func (l *pauseLocks) set(own *ownPool, d *duty.Duty, step schema.PauseLock, pid, users int) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ctx, cancel := context.WithTimeout(d.Postgres, ownTimeout)
	defer cancel()
	if l.conn.PgConn != nil && (l.conn.IsClosed() || l.conn.run.Err() != nil) {
		own.giveBack(l.conn)
		l.conn = ownConn{}
	}
	if l.conn.PgConn == nil {
		l.conn, err = own.borrow(ctx, d)
	}
	if err == nil {
		err = step.Set(ctx, l.conn.PgConn, pid)
	}
	if l.users += users; l.users == 0 && l.conn.PgConn != nil {
		own.giveBack(l.conn)
		l.conn = ownConn{}
	}
	return err
}

// borrow is for work that outlasts a call of withOwn. GiveBack must follow.
func (o *ownPool) borrow(ctx context.Context, d *duty.Duty) (ownConn, error) {
	if err := o.enter(ctx); err != nil {
		return ownConn{}, err
	}
	var conn *pgconn.PgConn
	var err error
	if conn = o.take(d.Postgres); conn == nil {
		if conn, err = o.connect(ctx); err != nil {
			o.leave()
			return ownConn{}, err
		}
	}
	return ownConn{PgConn: conn, run: d.Postgres}, nil
}

// pauseLock is one for which a job's backend may wait.
type pauseLock struct {
	job *job
	id  int
}

// shutFor shuts it for the time of some work. It reports whether it kept its locks.
func (l pauseLock) shutFor(work func()) (kept bool) {
	defer func() { kept = l.try(schema.Clear, -1) }()
	if l.try(schema.Shut, 1) {
		work()
	} else {
		l.job.refuse(wire.Aborted, reasonUnpaused)
	}
	return kept
}

// open ends the backend's wait, and tells it whether to go on.
func (l pauseLock) open(goOn bool) { l.set(terse.Choose(goOn, schema.Open, schema.Skip)) }

func (l pauseLock) set(step schema.PauseLock) {
	if !l.try(step, 0) {
		l.job.abort(reasonUnpaused)
	}
}

func (l pauseLock) try(step schema.PauseLock, users int) bool {
	s := l.job.server
	return s.pauseLocks.set(s.own, l.job.duty, step, l.id, users) == nil
}

// pausing follows the pauses of a job's statement. Most jobs have none.
type pausing struct {
	job *job
	// resumed says that it was told to go on from its snapshot.
	resumed bool
	// holdsTriggers says that the pause lock before the next round of its AFTER triggers is shut, and rounds counts those before it.
	holdsTriggers bool
	rounds        int
}

// newPausing returns nil unless the request asks for a pause.
func newPausing(j *job) *pausing {
	if pausesAtSnapshot(j.Request) || flagsOf(j.Steps)&wire.PausesTriggers != 0 {
		return &pausing{job: j}
	}
	return nil
}

func pausesAtSnapshot(r *wire.Request) bool { return r.Cut != nil && r.Cut.Pause }

// around runs the job's steps behind their pause locks.
func (p *pausing) around(steps func()) {
	if p == nil {
		steps()
		return
	}
	flags, rest := flagsOf(p.job.Steps), func() { p.aroundSnapshot(steps) }
	switch p.holdsTriggers = p.job.commits.Joined() && flags&wire.PausesTriggers != 0; {
	case !p.holdsTriggers:
		rest()
	case flags&pausesAgain == 0: // a statement that loses these pause locks fails by itself
		p.triggerLock(0).shutFor(rest)
	default:
		p.triggerLock(0).shutFor(func() { p.triggerLock(1).shutFor(rest) })
	}
}

func (p *pausing) snapshotLock() pauseLock { return pauseLock{p.job, p.job.backend.PID()} }

func (p *pausing) triggerLock(round int) pauseLock {
	return pauseLock{p.job, schema.TriggerPause(p.job.backend.PID(), round)}
}

func (p *pausing) permitted() bool { return p.job.commits.Joined() || p.job.takesReplicasCuts() }

func (p *pausing) aroundSnapshot(steps func()) {
	if !pausesAtSnapshot(p.job.Request) || !p.permitted() {
		steps()
		return
	}
	// A statement whose locks were lost has skipped its rows.
	if !p.snapshotLock().shutFor(steps) && p.resumed {
		p.job.refuse(wire.Aborted, reasonUnpaused)
	}
}

// take reports whether a notice announces a pause, which is then over.
func (p *pausing) take(notice *pgproto3.ErrorResponse) bool {
	switch {
	case p == nil:
		return false
	case notice.Code == schema.Paused && pausesAtSnapshot(p.job.Request):
		p.atSnapshot()
	case notice.Code == schema.TriggersPaused && p.holdsTriggers:
		p.atTriggers(notice.Message == schema.BetweenRounds)
	default:
		return false
	}
	return true
}

// atSnapshot follows each message by which a statement says that it has its snapshot.
func (p *pausing) atSnapshot() {
	if p.job.standing != nil || !p.permitted() {
		return
	}
	p.job.noteSnapshot()
	p.resumed = p.awaitTurn(p.snapshotLock(), false, false)
}

// atTriggers follows the notice by which a statement says that it has changed its rows, or has run a round of its triggers.
func (p *pausing) atTriggers(again bool) {
	j, lock := p.job, p.triggerLock(p.rounds)
	p.rounds, p.holdsTriggers = p.rounds+1, again && flagsOf(j.Steps)&pausesAgain != 0
	if p.holdsTriggers && p.rounds > 1 {
		p.triggerLock(p.rounds).set(schema.Clear)
		p.triggerLock(p.rounds).set(schema.Shut)
	}
	if pausesAtSnapshot(j.Request) && !p.resumed { // it has changed none
		lock.open(true)
		return
	}
	if j.Cut != nil {
		j.noteSnapshot()
	}
	if j.showsValues && len(j.output) > 0 { // they belong before the next shard's
		j.flush()
	}
	j.streamed = true
	p.awaitTurn(lock, true, p.holdsTriggers) // it holds rows' locks, so it counts as idle, as it would once it had ended
}

// awaitTurn tells the router that the statement waits at a pause lock. It opens that, and reports whether the statement goes on.
func (p *pausing) awaitTurn(lock pauseLock, idle, again bool) (goOn bool) {
	j := p.job
	standing := *cmp.Or(j.standing, new(wire.Standing))
	standing.Paused, standing.Again = true, again
	question := j.parcel(nil, wire.More)
	question.Standing, question.provisional = &standing, true // it holds nothing that PostgreSQL said
	takesTurns := flagsOf(j.Steps)&wire.PausesTurns != 0
	if takesTurns {
		question.Levels = j.leveling.readAside()
	}
	if goOn = j.ask(question, idle) && j.outlastForTriggers(); goOn && takesTurns {
		j.mu.Lock()
		owed := j.resume.Levels
		j.mu.Unlock()
		j.leveling.reachAside(owed)
	}
	lock.open(goOn)
	if reason := j.abortReason(); reason != "" {
		j.refuse(wire.Aborted, reason)
	}
	return goOn
}

// outlastForTriggers ends a pause. Another shard may have waited for a commit's lock, and triggers and foreign keys take new snapshots (rule 19).
func (j *job) outlastForTriggers() bool {
	return j.onReplica() || j.arrival().outlast(j.commits.Rearrive(j.Request), false)
}

// ask sends a reply that a Resume answers, and reports whether that said to go on. If none
// does, the job has failed or is refused. Idle says that the wait counts as the client's.
func (j *job) ask(p *parcel, idle bool) (goOn bool) {
	j.mu.Lock()
	j.resume = nil // links keep their order, so it came too late for an earlier question
	j.mu.Unlock()
	j.release(p)
	j.mu.Lock()
	defer j.mu.Unlock()
	answered := func() bool { return j.resume != nil || j.canceled }
	if idle {
		j.waitForClient(false, answered)
	}
	for j.aborted == "" && !answered() {
		j.idle = idleness{since: time.Now(), pid: j.backend.PID(), paused: true}
		j.mu.Unlock()
		<-j.wake
		j.mu.Lock()
		j.idle = idleness{}
	}
	switch {
	case j.aborted != "":
		j.refuse(wire.Aborted, j.aborted)
	case j.canceled:
		j.fail(canceledError)
	default:
		return !j.resume.Skip
	}
	return false
}

func (p *peer) onResume(resume *wire.Resume) error {
	if st := p.stream(resume.Stream); st != nil {
		st.mu.Lock()
		defer st.mu.Unlock()
		st.resume = resume
		chans.Signal(st.wake)
	}
	return nil
}
