package serve

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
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
	select {
	case o.places <- struct{}{}:
	case <-ctx.Done():
		return ownConn{}, ctx.Err()
	}
	var conn *pgconn.PgConn
	var err error
	if conn = o.take(d.Postgres); conn == nil {
		if conn, err = o.connect(ctx); err != nil {
			<-o.places
			return ownConn{}, err
		}
	}
	return ownConn{PgConn: conn, run: d.Postgres}, nil
}

// paused runs steps, which pause if the request says so.
func (j *job) paused(steps func()) {
	flags, atSnapshot := flagsOf(j.Steps), func() { j.pausedAtSnapshot(steps) }
	switch j.holdsTriggers = j.commits.Joined() && flags&wire.PausesTriggers != 0; {
	case !j.holdsTriggers:
		atSnapshot()
	case flags&pausesAgain == 0: // a statement that loses these pause locks fails by itself
		j.behindPauseLock(j.triggerPause(0), atSnapshot)
	default:
		j.behindPauseLock(j.triggerPause(0), func() { j.behindPauseLock(j.triggerPause(1), atSnapshot) })
	}
}

func (j *job) triggerPause(round int) int { return schema.TriggerPause(j.backend.PID(), round) }

func (j *job) mayPause() bool { return j.commits.Joined() || j.takesReplicasCuts() }

func (j *job) pausedAtSnapshot(steps func()) {
	if j.Cut == nil || !j.Cut.Pause || !j.mayPause() {
		steps()
		return
	}
	// A statement whose locks were lost has skipped its rows.
	if !j.behindPauseLock(j.backend.PID(), steps) && j.resumed {
		j.refuse(wire.Aborted, reasonUnpaused)
	}
}

// behindPauseLock shuts a pause lock for the time of some work. It reports whether it kept its locks.
func (j *job) behindPauseLock(pauseLock int, work func()) (kept bool) {
	s := j.server
	defer func() { kept = s.pauseLocks.set(s.own, j.duty, schema.Clear, pauseLock, -1) == nil }()
	if s.pauseLocks.set(s.own, j.duty, schema.Shut, pauseLock, 1) != nil {
		j.refuse(wire.Aborted, reasonUnpaused)
	} else {
		work()
	}
	return kept
}

// openPauseLock ends the backend's wait, and tells it whether to go on.
func (j *job) openPauseLock(pauseLock int, goOn bool) {
	step := schema.Skip
	if goOn {
		step = schema.Open
	}
	j.setPauseLock(pauseLock, step)
}

func (j *job) setPauseLock(pauseLock int, step schema.PauseLock) {
	if j.server.pauseLocks.set(j.server.own, j.duty, step, pauseLock, 0) != nil {
		j.abort(reasonUnpaused)
	}
}

// pause follows each message by which a statement says that it has its snapshot.
func (j *job) pause() {
	if j.standing != nil || !j.mayPause() {
		return
	}
	j.noteSnapshot()
	j.resumed = j.awaitTurn(j.backend.PID(), false, false)
}

// pauseTriggers follows the notice by which a statement says that it has changed its rows, or has run a round of its triggers.
func (j *job) pauseTriggers(again bool) {
	pauseLock := j.triggerPause(j.rounds)
	j.rounds, j.holdsTriggers = j.rounds+1, again && flagsOf(j.Steps)&pausesAgain != 0
	if j.holdsTriggers && j.rounds > 1 {
		j.setPauseLock(j.triggerPause(j.rounds), schema.Clear)
		j.setPauseLock(j.triggerPause(j.rounds), schema.Shut)
	}
	if j.Cut != nil && j.Cut.Pause && !j.resumed { // it has changed none
		j.openPauseLock(pauseLock, true)
		return
	}
	if j.Cut != nil {
		j.noteSnapshot()
	}
	if j.showsValues && len(j.output) > 0 { // they belong before the next shard's
		j.flush()
	}
	j.streamed = true
	j.awaitTurn(pauseLock, true, j.holdsTriggers) // it holds rows' locks, so it counts as idle, as it would once it had ended
}

// awaitTurn tells the router that the statement waits at a pause lock. It opens that, and reports whether the statement goes on.
func (j *job) awaitTurn(pauseLock int, idle, again bool) (goOn bool) {
	standing := *cmp.Or(j.standing, new(wire.Standing))
	standing.Paused, standing.Again = true, again
	p := j.parcel(nil, wire.More)
	p.Standing, p.provisional = &standing, true // it holds nothing that PostgreSQL said
	takesTurns := flagsOf(j.Steps)&wire.PausesTurns != 0
	if takesTurns {
		p.Levels = j.readLevelsAside()
	}
	if goOn = j.ask(p, idle) && j.outlastForTriggers(); goOn && takesTurns {
		j.mu.Lock()
		owed := j.resume.Levels
		j.mu.Unlock()
		j.catchUpAside(owed)
	}
	j.openPauseLock(pauseLock, goOn)
	if reason := j.abortReason(); reason != "" {
		j.refuse(wire.Aborted, reason)
	}
	return goOn
}

// outlastForTriggers ends a pause. Another shard may have waited for a commit's lock, and triggers and foreign keys take new snapshots (rule 19).
func (j *job) outlastForTriggers() bool {
	return j.onReplica() || j.outlast(j.commits.Rearrive(j.Request), false)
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
