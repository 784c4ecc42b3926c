package serve

import (
	"fmt"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// copies reports whether the request brings the data for a COPY.
func (j *job) copies() bool { return len(j.Steps) > 0 && j.Steps[len(j.Steps)-1].Op >= wire.Copy }

// queueCopy runs the unnamed portal, which is a COPY FROM STDIN.
func (j queuing) queueCopy(step *wire.Step) {
	b, flags, label := j.backend, step.Flags|j.portals[""], stepPart
	j.noteSetval(flags&wire.CallsSetval != 0)
	j.beginAudit("", flags)
	if j.beginWatch(flags); j.watch != nil || j.auditOpen {
		label = guardedPart
	}
	if b.Execute(label, "", 0); step.Op == wire.Copy {
		b.CopyData(step.Values)
	} else if j.streamCopy(); !j.ok() {
		return
	}
	b.ClosePortal(quietPart, "")
	j.guardDynamic(flags)
}

// streamCopy is exchange for a pipeline that ends in a COPY whose data is still to come.
func (j queuing) streamCopy() {
	b := j.backend
	if !j.startRunning() {
		j.refuse(wire.Aborted, j.abortReason())
		return
	}
	defer j.stopRunning()
	uploads, over := make(chan *wire.Upload, wire.UploadWindow+1), make(chan struct{})
	j.expectUploads(uploads)
	defer j.expectUploads(nil)

	var feeding sync.WaitGroup
	var turn sync.Mutex // guards the job, and its waits, while it is being fed
	inTurn := func(work func()) {
		turn.Lock()
		defer turn.Unlock()
		work()
	}
	mayFire := func() (may bool) {
		inTurn(func() { may = !j.commits.Joined() || j.outlastForTriggers() })
		return may
	}
	start := sync.OnceFunc(func() { feeding.Go(func() { j.upload(b, uploads, over, mayFire) }) })
	stop := sync.OnceFunc(func() { close(over) })
	defer stop()
	err := b.SendUnsynced(stepPart)
	var message backend.Message
	for err == nil && b.Pending() {
		if message, err = b.Next(); err != nil {
			break
		}
		switch inTurn(func() { j.answers().take(message) }); message.Type() {
		case 'G':
			inTurn(j.flush)
			start()
		case 'E':
			stop()
			start()
		}
	}
	if stop(); err != nil {
		b.Terminate()
		b.StopWriting()
	}
	if feeding.Wait(); err != nil {
		j.answers().lose(err, message.Label)
	}
}

// upload passes the router's data to PostgreSQL. Its replies hold nothing that PostgreSQL
// said, so they need no gate. A COPY that has paused ends well only if mayFire says so.
func (st *stream) upload(b *backend.Conn, uploads <-chan *wire.Upload, over <-chan struct{}, mayFire func() bool) {
	pace, paused := copyPace{primary: st.duty.Primary}, false
	for {
		next := st.awaitUpload(b, uploads, over)
		if len(next.Data) > 0 {
			b.Upload(next.Data)
		}
		switch {
		case next.End == wire.CopyMore:
			pace.keep(len(next.Data), over)
			st.send(st.parcel(nil, wire.More), true)
		case next.End == wire.CopyPause:
			if paused = true; b.Drain() != nil {
				st.abort(reasonUnpaused)
			} else if !chans.Closed(over) {
				st.send(st.parcel(nil, wire.More), true)
			}
		case next.End == wire.CopyDone && (!paused || mayFire()):
			b.EndCopy(backend.CopyDone)
			return
		default:
			b.EndCopy(backend.CopyFail)
			return
		}
	}
}

// paceBytes is how much data a COPY takes for each pass through the gate. Waiting there
// for every upload would leave PostgreSQL idle for most of the time.
const paceBytes = 4 << 20

// copyPace keeps a COPY from going faster than a replica and the change stream can follow.
type copyPace struct {
	primary duty.Primary
	bytes   int
	passed  chan struct{}
}

// keep waits, after each paceBytes, for the pass that it began after the last.
func (p *copyPace) keep(bytes int, over <-chan struct{}) {
	if p.bytes += bytes; p.bytes < paceBytes || p.primary == nil {
		return
	}
	if p.passed != nil {
		select {
		case <-p.passed:
		case <-over:
		}
	}
	passed := make(chan struct{})
	p.bytes, p.passed = 0, passed
	p.primary.Pass(func(wal.LSN, error) { close(passed) })
}

func (st *stream) awaitUpload(b *backend.Conn, uploads <-chan *wire.Upload, over <-chan struct{}) *wire.Upload {
	st.setIdle(idleness{since: time.Now(), pid: b.PID()})
	defer st.setIdle(idleness{})
	select {
	case next := <-uploads:
		return next
	case <-over:
		return &wire.Upload{End: wire.CopyFail}
	}
}

func (st *stream) setIdle(idle idleness) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.idle = idle
}

func (st *stream) expectUploads(uploads chan *wire.Upload) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.uploads = uploads
}

func (p *peer) onUpload(upload *wire.Upload) error {
	st := p.stream(upload.Stream)
	if st == nil {
		return nil
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.uploads == nil {
		return nil
	}
	select {
	case st.uploads <- upload:
		return nil
	default:
		return fmt.Errorf("stream %d was fed past its window", st.id)
	}
}
