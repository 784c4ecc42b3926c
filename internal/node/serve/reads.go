package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/wire"
)

// checkReadSQL is schema.Check, except that it fails if the transaction wrote.
// So even a misjudged read can't commit without a tag.
const checkReadSQL = "SELECT CASE WHEN zoneproof.check_request($1) THEN zoneproof.refuse_stranger() ELSE false END"

// judge is an inert.Judge with the catalog version that it knows.
type judge struct {
	*inert.Judge
	code     inert.Code
	indexing schema.Indexing
	drawing  inert.Drawing
	linked   map[uint32]bool
	catalog  uint64
	rest     *judgeRest
}

// judges has the judge of the latest catalog that it has read, and puts requests to it.
type judges struct {
	server  *Server
	current atomic.Pointer[judge]
	loading sync.Mutex
}

// loadJudge brings the judge up to the durable catalog. Until then, reads take
// the path of all other requests.
func (js *judges) loadJudge(d *duty.Duty) error {
	js.loading.Lock()
	defer js.loading.Unlock()
	durable, current := js.server.version.Load(), js.current.Load()
	if endOf(d) == nil || durable == 0 || current != nil && (current.catalog == durable || current.rest.lasts(time.Now())) {
		return nil
	}
	_, err := withOwn(js.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		before, tables, err := schema.CountTables(ctx, conn)
		if err != nil || before != durable {
			return struct{}{}, err
		}
		if err := schema.ReplanIfGrown(ctx, conn, tables); err != nil {
			return struct{}{}, err
		}
		loaded, err := inert.Load(ctx, conn)
		if err != nil {
			return struct{}{}, err
		}
		code, err := inert.LoadCode(ctx, conn)
		if err != nil {
			return struct{}{}, err
		}
		indexing, err := schema.ReadIndexing(ctx, conn)
		if err != nil {
			return struct{}{}, err
		}
		drawing, err := inert.LoadDrawing(ctx, conn)
		if err != nil {
			return struct{}{}, err
		}
		linked, err := schema.LinkedTables(ctx, conn)
		if err != nil {
			return struct{}{}, err
		}
		after, err := schema.ReadVersion(ctx, conn)
		if err == nil && after == durable {
			current = &judge{loaded, code, indexing, drawing, linked, durable, nil}
		}
		js.keepJudge(current, restAfterLoad(tables, time.Now()))
		return struct{}{}, err
	})
	return err
}

// isInert reports whether a stream's first request is a whole transaction of inert reads.
func (js *judges) isInert(r *wire.Request) bool {
	whole := r.Open.Begin == "" && (r.End == wire.Commit || r.End == wire.Rollback)
	return whole && flagsOf(r.Steps) == 0 && js.allSteps(r, (*inert.Judge).Inert)
}

// isTimeless reports whether the one statement of an inert request reads no clock.
func (js *judges) isTimeless(r *wire.Request) bool {
	return js.allSteps(r, func(j *inert.Judge, sql string) bool { return j.Timeless(sql, r.Steps[0].Values) })
}

// isTame reports whether a request can leave nothing in its session.
func (js *judges) isTame(r *wire.Request) bool {
	code, _ := js.codeOf(r.Catalog)
	tame := func(j *inert.Judge, sql string) bool {
		return setsHarmlessly(code, sql) || j.Tame(sql) || lockStep.MatchString(sql)
	}
	return len(r.Steps) == 0 || (flagsOf(r.Steps)&^(wire.PlainWrite|wire.NoSnapshot) == 0 && js.allSteps(r, tame))
}

func (js *judges) allSteps(r *wire.Request, pass func(*inert.Judge, string) bool) bool {
	judge := js.current.Load()
	if judge == nil || judge.catalog != r.Catalog {
		if judge != nil && r.Open != nil && judge.rest.miss() {
			js.server.kick()
		}
		return false
	}
	for i := range r.Steps {
		step := &r.Steps[i]
		hasSQL := step.Op == wire.Query || step.Op == wire.Describe || step.Op == wire.Bind
		if hasSQL && !pass(judge.Judge, step.SQL) {
			return false
		}
	}
	return true
}

// read runs inert steps, whose transaction the Sync ends.
func (j *job) read() {
	j.queuing().queueSnapshot()
	j.queuing().queueSteps()
	check := schema.Check(j.Catalog)
	check.SQL = checkReadSQL
	j.queueOwn(readPart, "", j.askingTenure(check))
	began := time.Now()
	j.exchange(stepPart)
	j.clean = j.ok()
	if j.peer != nil {
		j.server.groups.learn(j, time.Since(began))
	}
}
