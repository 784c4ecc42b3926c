package serve

import (
	"sync"
	"time"

	"zoneproof/internal/node/serve/watch"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// meters measure the waits of all of a node's requests.
type meters struct {
	request, commits, backend, turn, postgres, lock, group, gate waits.Meter

	watches watch.Watches
	slow    waits.LogQuota
	// reading is held while statistics are read.
	reading sync.Mutex
}

// Waits returns the totals since the node started.
func (s *Server) Waits() waits.Readings {
	m := &s.meters
	return waits.Readings{
		waits.Request: m.request.Read(), waits.Commits: m.commits.Read(), waits.Backend: m.backend.Read(), waits.Turn: m.turn.Read(),
		waits.Postgres: m.postgres.Read(), waits.Lock: m.lock.Read(), waits.Batch: m.group.Read(), waits.Gate: m.gate.Read(),
	}
}

// timing is what a stream's request has been waiting for. The stream's mu guards it.
type timing struct {
	// keyed is the stream's first statement, which names its key.
	keyed *wire.Step
	// started is written only before the stream is shared.
	started startTime
	// current is nil between requests.
	current *wire.Request
	arrived waits.Moment
	// sent is when the backend was given what it is running.
	sent waits.Moment
	// locked is when a wait for a lock began, if a sample has seen one since sent.
	locked waits.Moment
}

var noStep, commitStep, rollbackStep = &wire.Step{}, &wire.Step{SQL: "COMMIT"}, &wire.Step{SQL: "ROLLBACK"}

// beginRequest and endRequest are called with mu, or before the stream is shared.
func (st *stream) beginRequest(request *wire.Request) {
	st.lastTag = request.Tag
	if st.endRequest(); st.over {
		return
	}
	st.current, st.arrived = request, st.server.meters.request.Begin()
	if st.keyed == nil {
		st.keyed, st.started = noStep, startTime{st.server.clock.now(), waits.Now()}
		for i := range request.Steps {
			if step := &request.Steps[i]; step.SQL != "" && step.Flags&wire.NoSnapshot == 0 {
				st.keyed = step
				break
			}
		}
	}
}

func (st *stream) endRequest() {
	if st.current == nil {
		return
	}
	m := &st.server.meters
	if m.request.End(st.arrived); m.watches.Any() {
		m.watches.Each(st.chargeKey)
	}
	st.current = nil
}

func (st *stream) chargeKey(w *watch.Watch) {
	if st.open.Scope == wire.OneKey {
		w.Key(st.open.Key, st.keyed, w.Since(st.arrived))
	}
}

// timed runs a wait. A group's own are not counted, since its members count all of it.
func (st *stream) timed(meter *waits.Meter, wait func()) {
	if st.peer != nil {
		defer meter.End(meter.Begin())
	}
	wait()
}

// runTimed runs a job, and counts that as time in PostgreSQL.
func (j *job) runTimed() {
	if !j.ok() {
		j.run()
		return
	}
	m, began := &j.server.meters, waits.Now()
	if j.timed(&m.postgres, j.run); m.watches.Any() {
		m.watches.Each(func(w *watch.Watch) { chargeStatements(w, j.Request, began) })
	}
	if took := time.Duration(waits.Now() - began); took >= slowStatement {
		j.logSlow(took)
	}
}

// chargeStatements shares a request's time in PostgreSQL equally among its statements.
func chargeStatements(w *watch.Watch, request *wire.Request, began waits.Moment) {
	steps, spent := statementsOf(request), w.Since(began)
	for _, step := range steps {
		w.Statement(shapeOf(step), step, spent/time.Duration(len(steps)))
	}
}

func statementsOf(request *wire.Request) (steps []*wire.Step) {
	for i := range request.Steps {
		if request.Steps[i].SQL != "" {
			steps = append(steps, &request.Steps[i])
		}
	}
	switch {
	case len(request.Steps) > 0:
	case request.End == wire.Rollback:
		steps = append(steps, rollbackStep)
	case request.End != wire.Stay:
		steps = append(steps, commitStep)
	}
	return steps
}

// countGroup ends a member's wait for its group, which covers running that.
func (st *stream) countGroup() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.server.meters.group.Add(time.Duration(waits.Now()-st.arrived), 1)
}
