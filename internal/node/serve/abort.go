package serve

import (
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

// abort ends the stream as soon as it can. A commit that wins the race stands.
func (st *stream) abort(reason string) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.abortLocked(reason)
}

// abortAll ends the streams that are running before those that are idle, whose
// locks would otherwise pass to the former and let them commit for nobody.
func abortAll(streams []*stream, reason string) {
	for _, st := range streams {
		st.mu.Lock()
		if st.running != nil {
			st.abortLocked(reason)
		}
		st.mu.Unlock()
	}
	for _, st := range streams {
		st.abort(reason)
	}
}

func (st *stream) abortLocked(reason string) {
	if st.aborted != "" {
		return
	}
	st.aborted = reason
	if st.running != nil {
		st.running.Terminate()
	}
	chans.Signal(st.wake)
}

func (st *stream) abortIfDeposed() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.abortIfDeposedLocked()
}

func (st *stream) abortIfDeposedLocked() {
	switch {
	case !chans.Closed(st.ends):
	case st.onReplica():
		st.abortLocked(reasonStale)
	default:
		st.abortLocked(reasonDeposed)
	}
}

func (st *stream) abortReason() string {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.aborted
}

func (st *stream) cancel() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.canceled {
		st.canceled = true
		st.keepCanceling()
		chans.Signal(st.wake)
	}
}

// keepCanceling signals under mu, so no signal is sent once the request is over.
func (st *stream) keepCanceling() {
	if !st.canceled || st.running == nil || st.shielded {
		return
	}
	st.running.Cancel()
	time.AfterFunc(cancelInterval, func() {
		st.mu.Lock()
		defer st.mu.Unlock()
		st.keepCanceling()
	})
}

// heedSignals ends a job that was aborted or canceled while no backend worked for it.
func (j *job) heedSignals() {
	j.mu.Lock()
	aborted, canceled := j.aborted, j.canceled
	j.mu.Unlock()
	if aborted != "" {
		j.refuse(wire.Aborted, aborted)
	} else if canceled {
		j.fail(canceledError)
	}
}
